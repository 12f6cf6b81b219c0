package folder

import (
	"crypto/sha256"
	"path"
	"slices"
	"sync"

	"lanternwick.org/wick/internal/access/filelist"
)

// A front page hides the names beside it, also if it cannot be shown. A copy must hide them too, though it lacks the page.

// withheldFront is the empty file that other holders get in place of such a page. Every release takes it for one that cannot be shown.
const withheldFront = "index.html-withheld"

// frontedIn returns the folders in which a list has a front page. Each ends in a slash, and the top is "".
func frontedIn(entries []filelist.Entry) map[string]bool {
	fronted := map[string]bool{}
	for _, e := range entries {
		if folder, name := path.Split(e.Name); isFrontPage(name) {
			fronted[folder] = true
		}
	}
	return fronted
}

// withheldFronts returns what a list needs so that it has a front page in each of some folders.
func withheldFronts(entries []filelist.Entry, folders []string) (added []filelist.Entry) {
	if len(folders) == 0 {
		return nil
	}
	fronted := frontedIn(entries)
	for _, folder := range slices.DeleteFunc(folders, func(folder string) bool { return fronted[folder] }) {
		name := folder + withheldFront
		for slices.Contains(entries, filelist.Entry{Name: name + "/"}) {
			name += "-"
		}
		added = append(added, filelist.Entry{Name: name, Sum: sha256.Sum256(nil)})
	}
	return added
}

// fronts has frontedIn of the list that a copy follows.
type fronts struct {
	sync.Mutex
	edition string
	folders map[string]bool
}

// isFronted reports whether a directory has a front page, or is to get one from the site that it is a copy of.
func (h *Handler) isFronted(directory *item, names []string) bool {
	if has := hasFrontPage(directory, names); has || h.Copy == nil || h.Listed {
		return has
	}
	f := &h.fronts
	f.Lock()
	defer f.Unlock()
	if edition := h.Copy.Edition(); edition != f.edition {
		listed, known := h.Copy.Listed()
		if !known {
			return true
		}
		f.edition, f.folders = edition, frontedIn(listed)
	}
	return directory.place == "." && f.folders[""] || f.folders[slashed(directory.place)+"/"]
}

// isWithheldFront reports whether a file of a copy only stands for a front page.
func (h *Handler) isWithheldFront(file *item) bool {
	return h.Copy != nil && file.name == withheldFront && file.stamp.Size == 0
}
