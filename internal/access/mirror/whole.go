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
	"slices"

	"lanternwick.org/wick/internal/access/filelist"
	"lanternwick.org/wick/internal/disk"
)

// wholeBatch is how many requests are sent before a reply is read. They must fit the connection's buffers.
const wholeBatch = 64

// A file that changes faster than a mirror can fetch it never matches a list. Such a restless file is asked for whole,
// as it is at that moment, and the site sees to it that the reply is of one version. A chase is what one Sync knows of them.
type chase struct {
	missed  map[string]int            // how many versions of each file were replaced before they came
	taken   map[string]filelist.Entry // the versions that stand in for the listed ones
	arrived map[filelist.Entry]string // where those lie, by their keys
	count   int
}

// amend returns a list with the versions that were taken.
func (ch *chase) amend(list *listing) *listing {
	if len(ch.taken) == 0 {
		return list
	}
	amended := *list
	amended.entries = slices.Clone(list.entries)
	for i, e := range amended.entries {
		amended.entries[i] = cmp.Or(ch.taken[e.Name], e)
	}
	return &amended
}

// restless returns the files that the copy lacks, and that a list shows to have changed yet again, the smallest first.
// It is slower to give up on a file of several parts: a whole one cannot be resumed, and waits longer on a full link.
func (ch *chase) restless(c *Copy, list *listing) (files []filelist.Entry) {
	c.lock()
	defer c.mu.Unlock()
	for name := range c.lacks {
		was, now := c.goal.at(name), list.find(name)
		switch {
		case now.Name == "" || was.gone || ch.taken[name].Name != "":
			continue
		case was.Size != now.Size || was.Sum != now.Sum && !was.Pending():
			ch.missed[name]++
		case !now.Pending():
			delete(ch.missed, name)
		}
		if missed := ch.missed[name]; missed > 1 || missed == 1 && now.Size <= partSize {
			files = append(files, now)
		}
	}
	slices.SortFunc(files, func(a, b filelist.Entry) int { return cmp.Compare(a.Size, b.Size) })
	return files
}

// catch fetches the restless files from the holder that has just given a list. It returns that holder's next list, whose edition covers them.
func (ch *chase) catch(ctx context.Context, site *lister, list *listing) (*listing, error) {
	files := ch.restless(&site.Copy, list)
	if len(files) == 0 {
		return list, nil
	}
	caught, err := ch.fetch(ctx, site, list, files)
	later := list
	if err == nil {
		later, err = site.fetch(ctx)
	}
	if err != nil {
		site.hangUp()
		if site.shortage.note(err) && site.shortage.stalls < mostTries {
			return list, nil // the pass makes room
		}
		return nil, err
	}
	for path, e := range caught {
		ch.taken[e.Name], ch.arrived[contentKey(e)] = e, path
	}
	return later, nil
}

func (ch *chase) fetch(ctx context.Context, site *lister, list *listing, files []filelist.Entry) (map[string]filelist.Entry, error) {
	conn, caught := site.conn, map[string]filelist.Entry{}
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	root, err := os.OpenRoot(site.Folder)
	if err != nil {
		return nil, err
	}
	defer root.Close()
	if err := root.MkdirAll(wholeFolder, 0o777); err != nil {
		return nil, err
	}
	for batch := range slices.Chunk(files, wholeBatch) {
		for _, e := range batch {
			conn.ask(request(filelist.WholePrefix+filelist.Escape(list.atSite(e.Name)), ""))
		}
		_ = conn.requests.Flush() // a failure shows when the reply is read
		for _, e := range batch {
			ch.count++
			path := fmt.Sprintf("%s/%d", wholeFolder, ch.count)
			switch err := site.receiveWhole(conn, root, path, &e); {
			case errors.Is(err, errNotServed): // it has gone
				delete(ch.missed, e.Name)
			case err != nil:
				_ = root.RemoveAll(path) // or else the end of Sync does
				return nil, err
			default:
				caught[path] = e
			}
		}
	}
	return caught, nil
}

// receiveWhole stores a reply, and gives an entry its size and hash.
func (c *Copy) receiveWhole(conn *connection, root *os.Root, path string, e *filelist.Entry) error {
	status, _, body, err := conn.reply()
	if err != nil {
		return err
	} else if status != http.StatusOK {
		return cmp.Or(drain(body), errNotServed)
	}
	file, err := disk.OpenIn(root, path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC)
	if err != nil {
		return err
	}
	defer file.Close()
	// The site may not fill the disk with more than it has listed, but a file may have grown since.
	sum, limit, buffer := sha256.New(), 2*e.Size+laneAhead, make([]byte, chunkSize)
	for e.Size = 0; ; {
		n, broke := body.Read(buffer)
		if _, err := io.MultiWriter(file, sum).Write(buffer[:n]); err != nil {
			return err
		}
		c.meter.received.Add(int64(n))
		e.Size += int64(n)
		if broke == io.EOF {
			e.Sum = filelist.Sum(sum.Sum(nil))
			return file.Sync()
		} else if broke != nil || e.Size > limit {
			return &brokenError{ErrChanging}
		}
	}
}
