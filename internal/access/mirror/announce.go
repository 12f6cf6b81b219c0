package mirror

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"strings"

	"lanternwick.org/wick/internal/access/filelist"
	"lanternwick.org/wick/internal/disk"
)

// A file that the record lacks counts as the member's own, so nothing drops or erases it. Its line comes only after its name,
// and a kill or a loss of power may come in between. So files are announced first, beside the record, until that has them durably.

func (p *pass) announcements() string { return p.record.name + ".next" }

// announce makes durable that some files may take their names. A full disk must not keep them from that, so it reports no failure.
func (p *pass) announce(files []want) {
	if len(files) == 0 || p.found != nil { // in the member's own folder, all files are hers
		return
	}
	var lines strings.Builder
	for _, w := range files {
		lines.WriteString(p.dated(w.since).String() + " " + w.String() + "\n")
	}
	p.announced = true
	_ = cmp.Or(appendTo(p.root, p.announcements(), lines.String()), syncFile(p.root, p.announcements()))
}

// announceWhole announces the names of contents that have come, and returns those.
func (p *pass) announceWhole(contents []*content) []*content {
	var files []want
	for _, c := range contents {
		for _, w := range c.wants {
			if c.err == nil {
				files = append(files, w)
			}
		}
	}
	p.announce(files)
	return contents
}

// endAnnouncements is called once the record is durable.
func (p *pass) endAnnouncements() {
	if p.announced {
		p.announced = p.root.Remove(p.announcements()) != nil
	}
}

// recordAnnounced records the announced files that have taken their names, and ends the versions that those have replaced.
func (p *pass) recordAnnounced() error {
	text, err := p.root.ReadFile(p.announcements())
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	for line := range strings.Lines(string(text)) {
		moment, rest, _ := strings.Cut(strings.TrimSuffix(line, "\n"), " ")
		e, damaged := filelist.ParseEntry(rest)
		if damaged != nil || p.record.get(e.Name).Entry == e {
			continue
		}
		stamp, absent := p.stampAt(e.Name)
		if same, _ := p.holds(context.Background(), e.Name, e); absent != nil || !same {
			continue
		}
		p.endOnce(p.record.get(e.Name), Version{Until: parseMoment(moment), End: Replaced})
		if err := p.record.put(e, parseMoment(moment), func() (disk.Stamp, error) { return stamp, nil }); err != nil {
			return err
		}
	}
	p.announced = true
	return nil
}
