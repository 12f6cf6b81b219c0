package folder

import (
	"io"
	"io/fs"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"lanternwick.org/wick/internal/access/filelist"
	"lanternwick.org/wick/internal/access/metadata"
	"lanternwick.org/wick/internal/disk"
)

// leftovers match, in lower case, what programs leave beside a writer's work. Such files hold earlier drafts,
// deleted pictures, or the names of the user and the machine.
var leftovers = slices.Concat(numbered("*.bak"), numbered("*.save."), []string{
	// Editors' locks, backups and unsaved work.
	"~$*", "*~", "#*#", "*.bak", "*.bkp", "*.backup", "*.old", "*.orig", "*.rej", "*.swn", "*.swo", "*.swp", "*.tmp", "*.temp",
	"*.save", "*.autosave", "*.asd", "*.wbk", "*.xlk", "*.kate-swp", "*.synctex.gz", "*.sublime-workspace",
	// Unfinished downloads, and the losing side of a clash between two machines.
	"*.part", "*.partial", "*.crdownload", "*.sync-conflict-*", "*conflicted copy*",
	// Systems' notes on a folder.
	"thumbs.db", "thumbs.db:*", "ehthumbs*.db", "desktop.ini", "*.lnk", "*:zone.identifier", "$recycle.bin", "recycler",
	"system volume information", "__macosx", "icon\r", "lost+found", "@eadir", "#recycle", "__pycache__", "nohup.out",
})

// judgeName returns the reason why a name is never served, or nil.
func judgeName(name string) error {
	if strings.HasPrefix(name, ".") {
		return ErrHidden
	}
	if matchesAny(leftovers, name) {
		return ErrLeftover
	}
	return nil
}

// judge is judgeName for what is on the disk, which its owner may also have marked as hidden.
func (t *tree) judge(place string) error {
	err := judgeName(filepath.Base(place))
	if err == nil && disk.Hidden(t.top, place) {
		return ErrHidden
	} else if err == nil && t.host.hasOwnLink(facts{Linked: metadata.SitesIn(filepath.Base(place))}) {
		return ErrOwnLink
	}
	return err
}

// namesMember reports whether a name that no file's search covers, as a link's or an empty directory's, is the member's and not let through.
// A copy has only what its first router has published.
func (h *Handler) namesMember(place string) bool {
	if h.came != nil {
		return false
	}
	traces := metadata.Find(filepath.Base(place)+"/", io.NewSectionReader(strings.NewReader(""), 0, 0))
	return !h.allows(place, facts{Traces: traces}, func(filelist.Sum) bool { return false })
}

func leftOut(name string) bool { return judgeName(name) != nil }

// frontPages are shown in place of a folder's list, in any letter case. The first is the best.
var frontPages = []string{
	"index.html", "index.htm", "index.xhtml", "index.shtml", "default.html", "default.htm", "index.md", "index.markdown",
}

// FrontPageAmong returns the best front page among a folder's names, or "".
func FrontPageAmong(names []string) string {
	for _, wanted := range frontPages {
		for _, name := range slices.Backward(names) { // lower case first, if they are sorted
			if strings.EqualFold(name, wanted) {
				return name
			}
		}
	}
	return ""
}

// otherFrontPages cannot be shown, but tell that the writer wanted no list. They include what an editor leaves
// for the moment in which it saves index.html.
var otherFrontPages = []string{
	"index", "index.htm*", "index.*.htm*", "index.md*", "index.php*", "index.asp*", "index.jsp", "index.cgi", "index.pl", "index.gmi", "default.asp*",
}

// pagesParts are what a generator names after a page, as in index.md.5f3a.js.
var pagesParts = []string{"*.js", "*.css", "*.js.map"}

// IsFrontPage reports whether a file of this name hides the names beside it.
func IsFrontPage(name string) bool {
	name = strings.TrimSpace(name)
	return matchesAny(frontPages, name) || matchesAny(otherFrontPages, name) && !matchesAny(pagesParts, name)
}

func hasFrontPage(directory *item, names []string) bool {
	return slices.ContainsFunc(names, func(name string) bool {
		if !IsFrontPage(name) {
			return false
		}
		stamp, _ := disk.StampIn(directory.File, name) // in doubt it is a file
		return stamp.Type != fs.ModeDir
	})
}

func matchesAny(patterns []string, name string) bool {
	name = strings.ToLower(name)
	return name != "" && slices.ContainsFunc(patterns, func(pattern string) bool {
		// Each scan asks about every name, and nearly all already differ at one end.
		first, last := pattern[0], pattern[len(pattern)-1]
		return (last == '*' || last == name[len(name)-1]) && (first == '*' || first == name[0]) && matches(pattern, name)
	})
}

// matches knows one wildcard, the star.
func matches(pattern, name string) bool {
	start, pattern, wild := strings.Cut(pattern, "*")
	name, found := strings.CutPrefix(name, start)
	for found && wild {
		var piece string
		if piece, pattern, wild = strings.Cut(pattern, "*"); !wild {
			return strings.HasSuffix(name, piece)
		}
		_, name, found = strings.Cut(name, piece)
	}
	return found && name == ""
}

// numbered returns a pattern with each digit after it.
func numbered(pattern string) (all []string) {
	for digit := '0'; digit <= '9'; digit++ {
		all = append(all, pattern+string(digit))
	}
	return all
}

// withoutQuery returns the part of a name whose ending tells the file's type. Programs that archive a site keep an address's query in
// the name, behind a question mark, or an at sign where a disk allows none. A known ending at the very end wins, since they add those too.
func withoutQuery(name string) string {
	isTyped := func(name string) bool { return contentTypes[strings.ToLower(path.Ext(name))] != "" }
	folder, file := path.Split(name)
	if query := strings.IndexAny(file, "?@"); query > 0 && !isTyped(file) && isTyped(file[:query]) {
		return folder + file[:query]
	}
	return name
}
