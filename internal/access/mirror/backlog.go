package mirror

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"os"
	"slices"
	"sync"
	"time"

	"lanternwick.org/wick/internal/access/filelist"
	"lanternwick.org/wick/internal/disk"
)

// A file that changes faster than it can be fetched never matches a list. Such a restless file is
// asked for whole, as it is at that moment, and the site sees to it that the reply is of one version.

// A mark says which list something is as new as. The zero mark is before all.
type mark struct {
	asked   time.Time
	edition string
}

// A debt is a file that the copy lacks as it is listed.
type debt struct {
	listed  filelist.Entry
	since   mark      // the copy's version is no older than this
	seenAt  time.Time // when the listed version first was
	byParts bool      // that has stood for a while, or there is no other way
	missed  int       // versions that were replaced before they came

	fetching bool
	arrival  *arrival
	landed   bool // a whole version has its name
}

// restless is slower to give up on a file of several parts: a whole one cannot be resumed, and waits longer on a full link.
func (d *debt) restless() bool {
	return !d.byParts && (d.missed > 1 || d.missed == 1 && d.listed.Size <= partSize)
}

// An arrival is a whole version that waits for its name.
type arrival struct {
	filelist.Entry
	path  string
	since mark
	at    time.Time
}

// A backlog is what one Sync or Follow remembers from pass to pass.
type backlog struct {
	mu      sync.Mutex
	debts   map[string]*debt
	last    mark          // of the latest list that the whole copy was compared with
	taken   int           // names that files in wholeFolder have had
	arrived chan struct{} // a whole version has come
}

func newBacklog() *backlog {
	return &backlog{debts: map[string]*debt{}, arrived: make(chan struct{}, 1)}
}

// waiting reports whether a whole version has come that only a new pass can name.
func (b *backlog) waiting() bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return slices.ContainsFunc(slices.Collect(maps.Values(b.debts)), func(d *debt) bool { return d.arrival != nil })
}

// owe notes that the copy lacks an entry, and returns whether that is restless, and then whether a version of it has come.
func (b *backlog) owe(e filelist.Entry, list mark, poll time.Duration) (restless, landed bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	d := b.debts[e.Name]
	if d == nil {
		d = &debt{since: b.last, seenAt: list.asked}
		b.debts[e.Name] = d
	} else if d.listed.Size != e.Size || d.listed.Sum != e.Sum && !d.listed.Pending() {
		d.missed, d.seenAt = d.missed+1, list.asked
	}
	// A site whose list has no edition is of release 0.3.0, and sends no whole files.
	d.listed, d.byParts = e, list.asked.Sub(d.seenAt) >= poll && !e.Pending() || list.edition == ""
	return d.restless(), d.landed
}

// compared ends the comparison with a list, which has found just these names lacking.
func (b *backlog) compared(list *listing, lacking map[string]bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	maps.DeleteFunc(b.debts, func(name string, _ *debt) bool { return !lacking[name] })
	b.last = list.mark
}

func (b *backlog) paid(name string) {
	b.mu.Lock()
	defer b.mu.Unlock()
	delete(b.debts, name)
}

// asOf returns the latest list that no file of the copy is older than, and whether the copy is just that.
func (b *backlog) asOf() (_ mark, exactly bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	oldest := b.last
	for _, d := range b.debts {
		if d.since.asked.Before(oldest.asked) {
			oldest = d.since
		}
	}
	return oldest, len(b.debts) == 0
}

// claim returns the restless files that nobody is fetching, the smallest first. It leaves out those that have landed, unless again.
func (b *backlog) claim(again bool) (wanted []*debt) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, d := range b.debts {
		if d.restless() && !d.fetching && d.arrival == nil && (again || !d.landed) {
			d.fetching, wanted = true, append(wanted, d)
		}
	}
	slices.SortFunc(wanted, func(x, y *debt) int { return cmp.Compare(x.listed.Size, y.listed.Size) })
	return wanted
}

// release ends a claim.
func (b *backlog) release(wanted []*debt) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, d := range wanted {
		d.fetching = false
	}
}

// fetchWhole gets claimed files from the holder that has given the list since, and leaves them for the next pass.
func (m *Mirror) fetchWhole(ctx context.Context, conn *connection, b *backlog, wanted []*debt, prefix string, since mark) error {
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	root, err := os.OpenRoot(m.Folder)
	if err != nil {
		return err
	}
	defer root.Close()
	for batch := range slices.Chunk(wanted, wholeBatch) {
		arrivals := make([]arrival, len(batch))
		b.mu.Lock()
		for i, d := range batch {
			b.taken++
			arrivals[i] = arrival{Entry: d.listed, path: fmt.Sprintf("%s/%d", wholeFolder, b.taken), since: since}
			conn.ask(request(filelist.WholePrefix+filelist.Escape(prefix+d.listed.Name), ""))
		}
		b.mu.Unlock()
		_ = conn.requests.Flush() // a failure shows when the reply is read
		for i, d := range batch {
			err := m.receiveWhole(conn, root, &arrivals[i])
			if m.shortage.note(err); err != nil {
				_ = root.Remove(arrivals[i].path) // or else the next run does
			}
			b.mu.Lock()
			if errors.Is(err, errNotServed) {
				d.missed, err = 0, nil // it has gone
			} else if err == nil {
				d.arrival = &arrivals[i]
			}
			b.mu.Unlock()
			if err != nil {
				return err
			}
		}
	}
	return nil
}

// wholeBatch is how many requests are sent before a reply is read. They must fit the connection's buffers.
const wholeBatch = 64

func (m *Mirror) receiveWhole(conn *connection, root *os.Root, a *arrival) error {
	status, _, body, err := conn.reply()
	if err != nil {
		return err
	} else if status != http.StatusOK {
		return cmp.Or(discard(body), errNotServed)
	}
	file, err := disk.OpenIn(root, a.path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC)
	if err != nil {
		return err
	}
	defer file.Close()
	// The site may not fill the disk with more than it has listed, but a file may have grown since.
	sum, limit, buffer := sha256.New(), 2*a.Size+laneAhead, make([]byte, chunkSize)
	for a.Size = 0; ; {
		n, broke := body.Read(buffer)
		if _, err := io.MultiWriter(file, sum).Write(buffer[:n]); err != nil {
			return err
		}
		m.meter.received.Add(int64(n))
		if a.Size += int64(n); broke == io.EOF {
			a.Sum, a.at = filelist.Sum(sum.Sum(nil)), time.Now()
			return file.Sync()
		} else if broke != nil || a.Size > limit {
			return &brokenError{ErrChanging}
		}
	}
}

// land names the whole versions that came before the pass's list was asked for, so that its edition covers them.
func (p *pass) land(ctx context.Context) error {
	b := p.backlog
	b.mu.Lock()
	waiting, due, busy := map[string]bool{}, map[*debt]*arrival{}, false
	for _, d := range b.debts {
		if busy = busy || d.fetching; d.arrival != nil {
			if waiting[d.arrival.path] = true; d.arrival.at.Before(p.list.asked) {
				due[d], d.arrival = d.arrival, nil
			}
		}
	}
	b.mu.Unlock()
	for d, a := range due {
		if p.list.find(a.Name).Name == "" {
			continue
		}
		if err := p.install(ctx, a.path, a.Entry); err != nil {
			p.fail(a.Entry, err)
			continue
		}
		p.result.Received += a.Size
		b.mu.Lock()
		d.since, d.landed = a.since, true
		b.mu.Unlock()
	}
	if busy || len(waiting) > len(due) {
		return nil
	}
	left, _ := os.ReadDir(p.Folder + "/" + wholeFolder) // open has made it
	for _, file := range left {
		if err := p.root.RemoveAll(wholeFolder + "/" + file.Name()); err != nil {
			return err
		}
	}
	return nil
}

// discard forgets whole versions for which no later list of their holder has come.
func (b *backlog) discard() {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, d := range b.debts {
		d.arrival = nil
	}
}
