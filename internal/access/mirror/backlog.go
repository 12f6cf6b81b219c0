package mirror

import "path"

// atOnce is how many small files of a first copy are taken up together. Each takes about 2 kB until it has come.
const atOnce = 4096

// A backlog has the small files that the copy has never had, and has yet to compare.
type backlog struct {
	files []waitingFile
	bytes int64
}

type waitingFile struct {
	name string
	size int64
}

func (b *backlog) take() (names []string) {
	for _, f := range b.files[:min(len(b.files), atOnce)] {
		names, b.bytes = append(names, f.name), b.bytes-f.size
	}
	b.files = b.files[len(names):]
	if len(b.files) == 0 {
		b.files = nil
	}
	return names
}

func (p *pass) wantsMore() bool { return len(p.backlog.files) > 0 && p.smallComing < 2*atOnce }

// survey returns all names that may not be as a goal has them.
func (p *pass) survey(g goal) (names []string, later backlog) {
	there, leaving := opener{root: p.root}, false
	defer there.close()
	p.entered.Clear()
	for had := range p.record.from("") {
		w := g.at(had.Name)
		if !w.live() || w.Entry != had.Entry || p.found != nil || had.IsFolder() || p.enter(path.Dir(had.Name)) != nil || !there.finds(had) {
			names, leaving = append(names, had.Name), leaving || w.gone
		}
	}
	for name := range g.names() {
		if p.record.get(name).Name != "" {
			continue
		}
		// A file that has moved must be compared together with its old name, and those that compete for room with each other.
		if w := g.at(name); w.live() && !w.IsFolder() && w.Size <= partSize && !leaving && !p.reckon {
			later.files, later.bytes = append(later.files, waitingFile{name, w.Size}), later.bytes+w.Size
		} else {
			names = append(names, name)
		}
	}
	return names, later
}
