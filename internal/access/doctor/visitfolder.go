package doctor

import (
	"fmt"
	"io/fs"
	"net/url"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"

	"golang.org/x/text/unicode/norm"

	"lanternwick.org/wick/internal/access/folder"
	"lanternwick.org/wick/internal/disk"
	"lanternwick.org/wick/internal/member/naming"
)

// mostSought bounds the addresses of one front page that are looked up on the disk.
const mostSought = 500

var (
	// programFront is a front page that a web server would run.
	programFront = regexp.MustCompile(`(?i)^(index|default)\.(php\d?|aspx?|jsp|cgi|pl)$`)
	// builtInto are the folders into which generators write a site.
	builtInto = []string{"public", "_site", "site", "dist", "build"}
)

// visitFolder reads only within the folder.
func visitFolder(site, top string) []Finding {
	root, err := os.OpenRoot(top) // which an inbox and a single file lack
	if err != nil {
		return nil
	}
	defer root.Close()
	entries, _ := fs.ReadDir(root.FS(), ".") // the router tells of a folder that cannot be read
	var names []string
	for _, e := range entries {
		names = append(names, e.Name())
	}
	name := folder.FrontPageAmong(names)
	if name == "" {
		return unfinished(site, root, names)
	}
	var f front
	if strings.Contains(strings.ToLower(name), "htm") {
		f = readFront(readSmall(root, name))
	}
	findings := leadsOut(site, f.outside())
	if lacking := f.lackingIn(root); len(lacking) > 0 {
		findings = append(findings, Finding{
			Blocks, false, fmt.Sprintf("The front page of %s leads to what its folder lacks: %s.", site, someOf(lacking)),
			`If the site was built for another address, build it again with "/" as its address. Otherwise compare the names, in which capitals count.`,
		})
	}
	return findings
}

func readSmall(root *os.Root, name string) []byte {
	if info, err := root.Stat(name); err != nil || !disk.IsFile(info) || info.Size() > mostFront {
		return nil
	}
	text, _ := root.ReadFile(name) // the router tells of a file that cannot be read
	return text
}

// unfinished knows a folder with no front page for what a site is made from.
func unfinished(site string, root *os.Root, names []string) []Finding {
	for _, name := range names {
		if programFront.MatchString(name) {
			return []Finding{{
				Blocks, false, fmt.Sprintf("The front page of %s is a program, %s, which wick does not run. It holds back the program's source, but readers can fetch its other files.", site, name),
				"Take the site off. Publish the web server that runs the program, or a copy of its pages.",
			}}
		} else if slices.Contains(builtInto, name) && readSmall(root, name+"/index.html") != nil {
			return []Finding{{
				Blocks, false, fmt.Sprintf("%s has no front page, but its folder %q has one.", site, name),
				"If that folder is the finished site, publish it instead, since readers now get the drafts and settings around it too.",
			}}
		}
	}
	return nil
}

// lackingIn returns the page's addresses within the site at which the folder surely has nothing.
func (f front) lackingIn(root *os.Root) (lacking []string) {
	addresses := slices.Concat(f.parts, f.links)
	for _, address := range addresses[:min(len(addresses), mostSought)] {
		parsed, err := url.Parse(strings.ReplaceAll(address, `\`, "/"))
		if err != nil || f.based || parsed.Scheme+parsed.Host != "" || strings.ContainsAny(address, "{}") { // a script fills in braces
			continue
		}
		name := "." + path.Clean("/"+parsed.Path)
		mayBeThere := func(name string) bool {
			_, err := root.Stat(name)
			return !disk.Absent(err)
		}
		if !strings.HasPrefix(name, "./.wick/") && !slices.ContainsFunc([]string{name, name + ".html", norm.NFC.String(name), norm.NFD.String(name)}, mayBeThere) {
			lacking = append(lacking, naming.Printable(parsed.Path))
		}
	}
	return lacking
}
