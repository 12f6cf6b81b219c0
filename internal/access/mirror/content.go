package mirror

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"strings"
	"sync/atomic"

	"lanternwick.org/wick/internal/access/filelist"
	"lanternwick.org/wick/internal/disk"
)

const (
	// partSize is how much one request asks for.
	partSize = 1 << 20
	// How much has come of each part is noted after every chunk, in a file of 4 bytes a part. The note is not synced:
	// if a power cut leaves it ahead of the data, the hash fails and the file is fetched again.
	chunkSize = 64 << 10
	gotSuffix = ".got"
)

// A content is what one or more listed files hold. It is put together in a file that is named after its hash.
type content struct {
	filelist.Entry
	names   []filelist.Entry
	got     []byte // the note, as the pass found it
	whole   bool   // it was copied from a file that is here already
	missing atomic.Int64
	refused atomic.Bool
}

// contentKey is the same for all files with one content.
func contentKey(e filelist.Entry) filelist.Entry { return filelist.Entry{Size: e.Size, Sum: e.Sum} }

func (c *content) parts() int64 { return max(1, (c.Size+partSize-1)/partSize) }
func (c *content) base() string { return fmt.Sprintf("%s-%d", c.Sum, c.Size) }
func (c *content) path() string { return partsFolder + "/" + c.base() }

// A part is a stretch of a content that is still to come.
type part struct {
	*content
	from, to int64
}

func (c *content) part(index int64) part {
	p := part{c, index * partSize, min((index+1)*partSize, c.Size)}
	if 4*index+4 <= int64(len(c.got)) {
		p.from = min(p.from+int64(binary.BigEndian.Uint32(c.got[4*index:])), p.to)
	}
	return p
}

// gather finds how much of each content is here: from a run that was cut short, or under another name.
func (p *pass) gather(ctx context.Context, wanted []*content, held []copied) error {
	begun, err := fs.ReadDir(p.root.FS(), partsFolder)
	if err != nil {
		return err
	}
	stale, elsewhere := map[string]bool{}, map[filelist.Sum]string{}
	for _, file := range begun {
		stale[file.Name()] = true
	}
	for _, c := range held {
		if len(wanted) > 0 {
			elsewhere[c.Sum] = c.Name
		}
	}
	var files, bytes, allBytes int64
	for _, c := range wanted {
		if stale[c.base()] && stale[c.base()+gotSuffix] {
			c.got, _ = p.root.ReadFile(c.path() + gotSuffix) // without it, all is fetched
			delete(stale, c.base()+gotSuffix)
		} else if name := elsewhere[c.Sum]; name != "" {
			c.whole, _ = p.duplicate(ctx, name, c.path(), c.Entry) // as above
		}
		delete(stale, c.base())
		missing := c.Size
		for i := range min(c.parts(), int64(len(c.got)/4)) {
			missing -= c.part(i).from - i*partSize
		}
		if c.whole {
			missing = 0
		}
		c.missing.Store(missing)
		files, bytes, allBytes = files+int64(len(c.names)), bytes+c.Size-missing, allBytes+c.Size
	}
	p.meter.files.Store(0)
	p.meter.allFiles.Store(files)
	p.meter.bytes.Store(bytes)
	p.meter.allBytes.Store(allBytes)
	for name := range stale {
		// A file that is being hashed anew may turn out the same. But no note may outlive its data.
		if base, isNote := strings.CutSuffix(name, gotSuffix); p.meter.pending.Load() == 0 || isNote && !stale[base] {
			err = errors.Join(err, p.root.RemoveAll(partsFolder+"/"+name))
		}
	}
	return err
}

// store writes what comes of a part, and moves its start on.
func (p *pass) store(s *part, body io.Reader, buffer []byte) (err error) {
	file, err := disk.OpenIn(p.root, s.path(), os.O_WRONLY|os.O_CREATE)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	var note *os.File
	if s.Size > chunkSize {
		if note, err = disk.OpenIn(p.root, s.path()+gotSuffix, os.O_WRONLY|os.O_CREATE); err != nil {
			return err
		}
		defer note.Close()
		p.gained.Store(true) // whatever comes is kept, so even a trickle need not hold up a newer list
	}
	for index := s.from / partSize; s.from < s.to; {
		n, broke := io.ReadFull(body, buffer[:min(chunkSize, s.to-s.from)])
		if _, err = file.WriteAt(buffer[:n], s.from); err == nil && note != nil {
			_, err = note.WriteAt(binary.BigEndian.AppendUint32(nil, uint32(s.from+int64(n)-index*partSize)), 4*index)
		}
		if err != nil {
			return err
		}
		s.from += int64(n)
		p.gained.Store(true)
		p.meter.bytes.Add(int64(n))
		if p.meter.received.Add(int64(n)); broke != nil {
			return &brokenError{fmt.Errorf("a file broke off: %w", broke)}
		}
	}
	return nil
}

// finish verifies a content, makes it durable, and gives it its names.
func (p *pass) finish(ctx context.Context, c *content) {
	err, named := p.seal(ctx, c), false
	for i, e := range c.names {
		from, failed := c.path(), err
		if failed == nil && i < len(c.names)-1 {
			from += ".copy"
			if same, err := p.duplicate(ctx, c.path(), from, e); err != nil || !same {
				failed = errors.Join(err, errMismatch)
			}
		}
		if failed == nil {
			failed = p.install(ctx, from, e)
		}
		if named = failed == nil; named {
			p.backlog.paid(e.Name)
			p.gained.Store(true) // an empty file has brought no bytes
		} else if ctx.Err() == nil {
			p.fail(e, failed)
		}
	}
	if c.Size > chunkSize && (errors.Is(err, errMismatch) || named) {
		_ = p.root.Remove(c.path() + gotSuffix) // or else the next pass does
	}
}

func (p *pass) seal(ctx context.Context, c *content) error {
	file, err := disk.OpenIn(p.root, c.path(), os.O_WRONLY|os.O_CREATE)
	if err != nil {
		return err
	}
	synced := make(chan error)
	if err = file.Truncate(c.Size); err != nil {
		return errors.Join(err, file.Close())
	}
	go func() { synced <- errors.Join(file.Sync(), file.Close()) }()
	same, err := p.holds(ctx, c.path(), c.Entry)
	if err = errors.Join(err, <-synced); err == nil && !same {
		return errMismatch
	}
	return err
}
