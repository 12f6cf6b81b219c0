package mirror

import (
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"lanternwick.org/wick/internal/access/filelist"
	"lanternwick.org/wick/internal/disk"
)

// mostTries is how often one command asks for a file that does not arrive as it is listed.
const mostTries = 4

// ErrChanging is the error for a file that changes whenever it is fetched.
var ErrChanging = errors.New("files change faster than they can be copied")

var errPending = errors.New("the site is still working out the hashes of some files")

// A Mirror is a reader's copy, whose goal is the list that the site gives.
type Mirror struct {
	Copy
	// Dial connects to a holder's HTTP port. It is called several times at once.
	Dial func(context.Context) (net.Conn, error)
	// Verify has the site and the mirror read all their files again, which finds changes that a file system has not noticed.
	Verify bool
	// Older takes a site's files even if they are older than the copy's, or may be. It is off because a holder that is behind would
	// then set the copy back, and is for a site that has lost its latest files for good: journal/editions.md.
	Older bool
}

func (c *Copy) pause(ctx context.Context) error {
	select {
	case <-ctx.Done():
	case <-time.After(c.shortestRest()/4 + rand.N(c.shortestRest()/4+1)):
	}
	return context.Cause(ctx)
}

// Sync returns nil once the copy holds all that one list of the site names. Of a file that changes faster than it can
// be copied, it takes any version that the site has had meanwhile. It can be stopped at any moment, and the next Sync goes on from there.
func (m *Mirror) Sync(ctx context.Context) (result Result, _ error) {
	there, _ := os.ReadDir(m.Folder) // the pass tells what is wrong
	site := &lister{Mirror: m, empty: len(there) == 0 && strings.Trim(m.Within, "/") == ""}
	if m.Verify {
		site.verify = "1"
	}
	defer site.hangUp()
	m.begin([]Source{{Dial: m.Dial}})
	list, err := site.fetch(ctx)
	for tries := 1; tries < mostTries && isBroken(err) && site.reached; tries++ {
		list, err = site.fetch(ctx)
	}
	if err != nil && !isBehind(err) {
		return result, err // before anything is made, since the link may be mistyped
	}
	restless := &chase{missed: map[string]int{}, taken: map[string]filelist.Entry{}, arrived: map[filelist.Entry]string{}}
	defer os.RemoveAll(filepath.Join(m.Folder, wholeFolder)) //nolint:errcheck // or else the next run does
	verify, fetched := m.Verify, true
	failure := m.persist(ctx, &result, func(last *pass) (*pass, error) {
		if !fetched {
			if list, err = site.fetch(ctx); err == nil {
				list, err = restless.catch(ctx, site, list)
			}
		}
		fetched, verify, result.Ahead = false, verify && (last == nil || last.verify), errors.Is(err, ErrOlder)
		if result.Ahead {
			list = m.kept()
		}
		if list == nil {
			return nil, err
		}
		result.Unchecked, result.Renamed = list.unchecked, slices.Sorted(maps.Keys(list.siteNames))
		list = restless.amend(list)
		m.aimAt(list)
		return &pass{list: list, lent: site.lend(), arrived: restless.arrived, verify: verify, before: site.adopt(list)}, nil
	})
	return result, failure
}

// persist makes a command's passes until the copy is at its goal, another could not help, or nothing has come for too long.
// next is given the last pass, if there was one, and readies another.
func (c *Copy) persist(ctx context.Context, result *Result, next func(last *pass) (*pass, error)) error {
	var last *pass
	for hopeful := time.Now(); ; {
		p, err := next(last)
		received, began, more := c.meter.received.Load(), time.Now(), isBroken(err)
		if err == nil {
			p.Copy, p.result, last = c, result, p
			more, err = c.verdict(p.run(ctx), result)
			hopeful = hopeful.Add(p.asked.Sub(began)) // until then the site was not silent, but unasked
		}
		if !isBroken(err) || c.meter.received.Load() > received {
			hopeful = time.Now()
		}
		if !more || time.Since(hopeful) > c.patience() {
			return err
		} else if err := c.pause(ctx); err != nil {
			return err
		}
	}
}

// begin readies a copy for a command, which compares every name and tries each a few times.
func (c *Copy) begin(sources []Source) {
	c.lock()
	defer c.mu.Unlock()
	c.goal, c.sources = nil, sources
	clear(c.lacks)
}

func (c *Copy) aimAt(list *listing) {
	c.lock()
	defer c.mu.Unlock()
	var changed []string
	if c.goal != nil {
		changed = slices.AppendSeq(slices.Collect(c.goal.names()), list.names())
	}
	c.aim(list, slices.Values(changed))
}

// verdict sums up a command's pass, which has ended with an error or without. It reports whether another could do more, and readies that.
func (c *Copy) verdict(ended error, result *Result) (more bool, _ error) {
	result.Files, result.Bytes, result.Dropped = 0, 0, nil
	for name := range c.goal.names() {
		if w := c.goal.at(name); !w.gone && !w.IsFolder() {
			result.Files, result.Bytes = result.Files+1, result.Bytes+w.Size
		}
	}
	if ended != nil {
		return disk.Full(ended) && c.shortage.mayHelp, ended
	}
	failed, pending := FilesError{}, 0
	var broken error
	for _, name := range c.record.names() {
		if w := c.goal.at(name); w.gone && !w.IsFolder() && c.lacks[name] == nil {
			result.Dropped = append(result.Dropped, name)
		}
	}
	for name, l := range c.lacks {
		switch list, _ := c.goal.(*listing); {
		case l.err == nil && (list == nil || list.stuck):
			failed[name] = errSiteCannotRead
		case l.err == nil:
			pending++
		case isBroken(l.err):
			broken = l.err
		default:
			failed[name] = l.err
		}
	}
	c.meter.pending.Store(int64(pending))
	more = c.retry(func(l *lack) bool {
		return isBroken(l.err) || disk.Full(l.err) && c.shortage.mayHelp || l.tries < mostTries && (errors.Is(l.err, errNotServed) || errors.Is(l.err, errMismatch))
	})
	switch {
	case broken != nil:
		return true, broken
	case len(failed) > 0:
		return more || pending > 0, failed
	case pending > 0:
		return true, errPending
	}
	return false, nil
}
