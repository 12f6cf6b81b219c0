package mirror

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path"
	"sync"
	"time"

	"lanternwick.org/wick/internal/access/filelist"
	"lanternwick.org/wick/internal/disk"
)

// Many small files are asked for in bundles, and reach the disk together. See journal/large-folders.md.
const (
	leastBundled = 32
	syncEvery    = 200 * time.Millisecond
	// bundledNames keeps a request within what any server reads.
	bundledNames = 4 << 10
)

// mayBeBundled runs under the transfer's lock.
func (c *content) mayBeBundled() bool {
	return c.Size <= chunkSize && c.missing.Load() == c.Size && !c.suspect && !c.single
}

// receiveBundle stores the files that come whole and right.
func (l *lane) receiveBundle(files []part, buffer []byte) error {
	l.transfer.mu.Lock()
	for _, s := range files {
		s.single = true
	}
	l.transfer.mu.Unlock()
	status, _, body, err := l.conn.reply()
	if fault := passingFault(status); err != nil || isBehind(fault) {
		return cmp.Or(err, fault)
	}
	parts := &opener{root: l.root}
	defer parts.close()
	for i := 0; i < len(files) && status == http.StatusOK; i++ {
		s, content := &files[i], buffer[:files[i].Size]
		_, err := io.ReadFull(body, buffer[:1])
		given := err == nil && buffer[0] == filelist.Given
		if given {
			_, err = io.ReadFull(body, content)
		}
		if err != nil {
			return &brokenError{fmt.Errorf("a file broke off: %w", err)}
		}
		if given && sha256.Sum256(content) == s.Sum && writeIn(parts, s.path(), content) == nil { // or else the next try tells why
			s.from, s.verified = s.to, true
			s.missing.Store(0)
			l.meter.bytes.Add(s.Size)
			l.meter.received.Add(s.Size)
		}
	}
	return drain(body)
}

func writeIn(parts *opener, name string, content []byte) error {
	if folder, err := parts.folderOf(name); err == nil && disk.WriteIn(folder, path.Base(name), content) == nil {
		return nil
	}
	file, err := disk.OpenIn(parts.root, name, os.O_WRONLY|os.O_CREATE|os.O_TRUNC)
	if err != nil {
		return err
	}
	_, err = file.Write(content)
	return errors.Join(err, file.Close())
}

// A batch has the verified contents that wait for the disk.
type batch struct {
	sync.Mutex
	byPlace map[string][]*content
}

// finishSoon has a whole content finished, and waits for nothing.
func (p *pass) finishSoon(ctx context.Context, c *content) {
	if !c.verified {
		p.workers.add(c, func() { p.finish(ctx, c) })
		return
	}
	b := &p.written
	b.Lock()
	defer b.Unlock()
	if b.byPlace == nil {
		b.byPlace = map[string][]*content{}
	}
	waiting, running := b.byPlace[c.place]
	b.byPlace[c.place] = append(waiting, c)
	if !running {
		p.workers.Go(func() {
			for all := b.take(c.place); len(all) > 0; all = b.take(c.place) {
				p.finishAll(ctx, c.place, all)
				select {
				case <-ctx.Done():
				case <-time.After(syncEvery):
				}
			}
		})
	}
}

func (b *batch) take(place string) []*content {
	b.Lock()
	defer b.Unlock()
	all := b.byPlace[place]
	b.byPlace[place] = nil
	if len(all) == 0 {
		delete(b.byPlace, place)
	}
	return all
}

// finishAll syncs a whole disk, or else each file.
func (p *pass) finishAll(ctx context.Context, place string, all []*content) {
	parts, err := disk.OpenIn(p.root, place+partsFolder, os.O_RDONLY)
	synced := err == nil && disk.Local(parts) && disk.SyncAll(parts) == nil
	parts.Close()
	for _, c := range all {
		c.verified = synced
		if synced {
			p.finish(ctx, c)
		} else {
			p.finishSoon(ctx, c)
		}
	}
}
