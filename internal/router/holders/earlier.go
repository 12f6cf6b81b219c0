package holders

import (
	"maps"
	"slices"
	"time"

	"lanternwick.org/wick/internal/core/edition"
)

// A follower shows the state of a file from before a change while the new bytes are on their way, for longestLag at most. That time stands
// still while the first holder is silent, or has lost the file's place: the follower is then as good as one that had missed the news.

// A version is one content of one file. The zero sum stands for no file.
type version struct {
	path edition.Path
	sum  edition.Sum
}

// mostWaited leaves time for the message that ends the wait.
const mostWaited = longestLag - pingEvery

// noteReplaced takes the changes that the first holder has just told of, which are at most so old.
func (v *view) noteReplaced(before edition.Edition, age time.Duration) {
	if age >= mostWaited {
		return
	}
	replaced := map[version]time.Duration{}
	maps.Copy(replaced, v.replaced)
	for path := range v.Edition().ChangedSince(before.Vector()) {
		scanned := slices.ContainsFunc(v.Scanned, func(id FolderID) bool { return folderAt(id.Port) == path.Folder })
		if was, sure := before.At(path).Sure(); sure && scanned && (was.Kind == edition.File || was.Kind == edition.Absent) {
			replaced[version{path, was.Sum}] = age
		}
	}
	v.replaced, v.aged = replaced, time.Now()
}

// age is for each message of the first holder.
func (v *view) age(away []place) {
	replaced := map[version]time.Duration{}
	for old, waited := range v.replaced {
		if !slices.ContainsFunc(away, func(p place) bool { return folderAt(p.Port) == old.path.Folder && p.Name.Covers(old.path.Name) }) {
			waited += time.Since(v.aged)
		}
		if waited < mostWaited {
			replaced[old] = waited
		}
	}
	v.replaced, v.aged = replaced, time.Now()
}

// changing counts the files that have just been replaced by others.
func (v *view) changing() int {
	paths := map[edition.Path]bool{}
	for old := range v.replaced {
		if old.sum != (edition.Sum{}) {
			paths[old.path] = true
		}
	}
	return len(paths)
}

// Earlier returns what a follower's copy has at a name, if that may be shown in place of the edition's file.
func (p *Part) Earlier(name string) (earlier edition.Content, shown bool) {
	c, v, path := p.Copy(p.id.Port), p.view(), edition.Path{Folder: folderAt(p.id.Port), Name: name}
	if c == nil {
		return earlier, false
	}
	if has, found := c.Has(name); found {
		earlier = edition.Content{Sum: has.Sum, Size: has.Size, Kind: edition.File}
	}
	now, sure := v.Answer(path)
	_, replaced := v.replaced[version{path, earlier.Sum}]
	return earlier, replaced && sure && now.IsFile() && now != earlier
}
