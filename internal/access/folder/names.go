package folder

import (
	"io/fs"
	"path"
	"slices"
	"strings"

	"lanternwick.org/wick/internal/disk"
)

// leftovers match, in lower case, what programs leave beside a writer's work. Such files hold earlier drafts,
// deleted pictures, or the names of the user and the machine.
var leftovers = []string{
	// Editors' locks, backups and unsaved work.
	"~$*", "*~", "#*#", "*.bak", "*.bak[0-9]", "*.bkp", "*.backup", "*.old", "*.orig", "*.rej", "*.sw[nop]", "*.tmp", "*.temp",
	"*.save", "*.save.[0-9]", "*.autosave", "*.asd", "*.wbk", "*.xlk", "*.kate-swp", "*.synctex.gz", "*.sublime-workspace",
	// Unfinished downloads, and the losing side of a clash between two machines.
	"*.part", "*.partial", "*.crdownload", "*.sync-conflict-*", "*conflicted copy*",
	// Systems' notes on a folder.
	"thumbs.db", "thumbs.db:*", "ehthumbs*.db", "desktop.ini", "*.lnk", "*:zone.identifier", "$recycle.bin", "recycler",
	"system volume information", "__macosx", "icon\r", "lost+found", "@eadir", "#recycle", "__pycache__", "nohup.out",
}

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

// IsLeftOut reports whether no file or folder of that name is published.
func IsLeftOut(name string) bool { return leftOut(name) }

func leftOut(name string) bool { return judgeName(name) != nil }

// frontPages are shown in place of a folder's list, in any letter case. The first is the best.
var frontPages = []string{
	"index.html", "index.htm", "index.xhtml", "index.shtml", "default.html", "default.htm", "index.md", "index.markdown",
}

// otherFrontPages cannot be shown, but tell that the writer wanted no list. They include what an editor leaves
// for the moment in which it saves index.html.
var otherFrontPages = []string{
	"index", "index.htm*", "index.*.htm*", "index.md?*", "index.php*", "index.asp*", "index.jsp", "index.cgi", "index.pl", "index.gmi", "default.asp*",
}

func isFrontPage(name string) bool {
	name = strings.TrimSpace(name)
	return matchesAny(frontPages, name) || matchesAny(otherFrontPages, name)
}

func hasFrontPage(directory *item, names []string) bool {
	return slices.ContainsFunc(names, func(name string) bool {
		if !isFrontPage(name) {
			return false
		}
		stamp, _ := disk.StampIn(directory.File, name) // in doubt it is a file
		return stamp.Type != fs.ModeDir
	})
}

func matchesAny(patterns []string, name string) bool {
	name = strings.ToLower(name)
	return slices.ContainsFunc(patterns, func(pattern string) bool {
		// Nearly every name already differs at one end, and a large folder has many.
		if first, last := pattern[0], pattern[len(pattern)-1]; name == "" ||
			first != '*' && first != name[0] || last != '*' && last != ']' && last != name[len(name)-1] {
			return false
		}
		matched, _ := path.Match(pattern, name) // the patterns are well formed
		return matched
	})
}
