package metadata

import (
	"bytes"
	"net/url"
	"slices"
	"strings"
)

// An editor that inserts a picture, a link or a template often writes down where that lay on the disk.
// Nobody sees such an address, and the home folder in it has the name of the writer's account.

const (
	// addressStart stands before an address in HTML, XML, CSS, Markdown, TeX and JSON.
	addressStart = `(?:=\s*["']?|url\(["']?|\]\(<?|\]:[ \t]*<?|[>{"])`
	separator    = `[/\\:]+`
)

var (
	// homes are the folders that hold the folders of accounts, on each system and in OneDrive.
	homes = []string{"Users", "users", "USERS", "home", "media", "Documents and Settings", "Dokumente und Einstellungen", "DOCUME~1", "personal"}

	// onDisk ends in the way from a disk's top, a drive, a server or a volume of the old Mac OS to one of homes.
	onDisk = lazily(`(?i)(?:file:[^"<>\n]*[/\\]|\b[a-z]:[/\\]+|\\\\[^"<>\n]+\\|/(?:mnt|cygdrive)/[a-z]/|=\s*["'][^"'<>:/\n]+:)\z`)
	// fromTop ends in the start of an address that may be a site's own.
	fromTop = lazily(addressStart + `(?:(?:\.\.[/\\])+|/(?:run/|var/|Volumes/[^/"]+/)?|\\)\z`)
	// inHome has the account, and then any folder that a home has and a site's /home or /Users does not.
	inHome = lazily(`\A` + separator + `([^/\\:"<>\n]{1,100})` + separator + `(Desktop|Documents|Downloads|Pictures|Library|Dropbox|OneDrive|AppData|Bilder|Dokumente|Schreibtisch|\.\w)?`)
	// plainAddress undoes the escapes that may stand in an address.
	plainAddress = strings.NewReplacer("%5C", `\`, "%5c", `\`, "%2F", "/", "%2f", "/", "%3A", ":", "%3a", ":", "%20", " ")

	// officeSpace is a namespace that each part of an office document declares.
	officeSpace = lazily(`schemas\.openxmlformats\.org/|purl\.oclc\.org/ooxml/|opendocument:xmlns`)

	commonHomes = []string{"public", "shared", "default", "all users"}
)

// A setting is the kind of text in which an address stands.
type setting int

const (
	inProse  setting = iota // it counts only as an address of something, since the text may speak of folders
	inSource                // it counts anywhere if it is plainly on a disk
	inOffice                // a document that is no site has no /home of its own
)

func (s *search) accounts(text []byte, markdown bool) {
	in := inProse
	if officeSpace().Match(text[:min(len(text), 4*headSize)]) {
		in = inOffice
	}
	found := accountsIn(text, in)
	if markdown && found != nil { // what it shows as code is not hidden
		found = accountsIn(fencedCode().ReplaceAll(text, nil), in)
	}
	if found != nil {
		s.perhaps(found...)
	}
}

// inAddress ends within the value of an attribute, or the target of a link.
var inAddress = lazily(`(?:=\s*"[^"<>]*|=\s*'[^'<>]*|=[^\s"'<>]*|url\([^)]*|\]\([^)]*|\]:[^\n]*)\z`)

// onWeb ends within an address on the web.
var onWeb = lazily(`https?://[^\s"'<>]*\z`)

func accountsIn(text []byte, in setting) (names []string) {
	const startReach, homeReach = 200, 400
	if bytes.Contains(text, []byte("%20and%20")) || bytes.Contains(text, []byte("%20und%20")) {
		text = bytes.ReplaceAll(text, []byte("%20"), []byte(" "))
	}
	for _, folder := range homes {
		for rest := range after(text, folder) {
			if !has(rest, 0, "/", `\`, ":", "%") || len(names) > maxNames {
				continue
			}
			home := inHome().FindStringSubmatch(plainAddress.Replace(string(rest[:min(len(rest), homeReach)])))
			if home == nil || strings.Trim(home[1], ". ") == "" {
				continue
			}
			end := len(text) - len(rest) - len(folder)
			before := plainAddress.Replace(string(text[max(0, end-startReach):end]))
			name, err := url.PathUnescape(home[1])
			if err != nil {
				name = home[1]
			}
			if isHome(before, folder, home[2] != "", in) && !slices.Contains(names, name) && !slices.Contains(commonHomes, strings.ToLower(name)) {
				names = append(names, name)
			}
		}
	}
	return names
}

// isHome judges one of homes by what stands before it, and by whether the account's folder has one of the usual ones.
func isHome(before, folder string, hasUsual bool, in setting) bool {
	switch {
	case in == inProse && !inAddress().MatchString(before):
		return false
	case folder == "media" && in != inOffice: // as a site's own folder is often called
		return strings.HasSuffix(before, "file:///")
	case folder == "personal":
		return strings.Contains(before, "sharepoint.com/")
	case onDisk().MatchString(before):
		return !onWeb().MatchString(before)
	}
	return (hasUsual || in == inOffice) && fromTop().MatchString(before)
}
