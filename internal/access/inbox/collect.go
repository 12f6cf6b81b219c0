package inbox

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"lanternwick.org/wick/internal/disk"
)

const (
	// maxList is ample for a spool of MaxFiles.
	maxList = 200 * MaxFiles
	// atOnce is how many deliveries are fetched together, since each takes two round trips. Each megabyte counts as one more.
	atOnce = 16
	// mostIdle is how many passes in a row a last collection may make without a delivery.
	mostIdle = 4
)

// ErrSpool is the error for a follower that answers, but not with what it has.
var ErrSpool = errors.New("the second router cannot read what it has kept")

var errHad = errors.New("the folder has had that delivery")

// A Collector fetches into a Folder whatever one follower's Spool has and the folder has no receipt for.
// So a folder that has lost its disk gets everything again. It is for one goroutine at a time.
type Collector struct {
	tag     string
	listed  []listing
	damaged map[ID]bool
}

type listing struct {
	id   ID
	size int64
	past past
}

// A Collection says what one pass has done.
type Collection struct {
	Collected int
	Remaining []Spooled
	// Damaged counts the deliveries that will never open. Anybody with the link can send such a one.
	Damaged int
}

// Collect makes one pass. With last, the follower first stops taking deliveries, so that none comes after it.
// After an error, Remaining has what the follower last listed.
func (c *Collector) Collect(ctx context.Context, from Dial, into *Folder, terms Terms, last bool) (result Collection, _ error) {
	client, done := newClient(ctx, from, func() {})
	defer done()
	var unlisted, failure error
	if last {
		unlisted = client.askSpool(http.MethodPost, "/close", nil)
	}
	if unlisted == nil {
		unlisted = client.do(http.MethodGet, "/", http.Header{"If-None-Match": {c.tag}}, nil, c.readList)
	}
	outcomes, turns := make([]error, len(c.listed)), semaphore.NewWeighted(atOnce)
	var all sync.WaitGroup
	for i, d := range c.listed {
		has, err := into.has(d.id)
		switch {
		case has:
			outcomes[i] = errHad
		case c.damaged[d.id]:
			outcomes[i] = ErrDamaged
		default:
			outcomes[i] = cmp.Or(err, unlisted, context.Cause(client.ctx))
		}
		if outcomes[i] != nil && (d.past == seen || unlisted != nil) {
			continue
		}
		weight := min(1+d.size/1e6, atOnce)
		_ = turns.Acquire(context.WithoutCancel(ctx), weight) // those who have it end with ctx
		all.Go(func() {
			defer turns.Release(weight)
			if outcomes[i] == nil {
				outcomes[i] = client.fetch(d, into, terms)
			}
			if d.past != seen && !remains(outcomes[i]) {
				_ = client.askSpool(http.MethodPost, "/"+d.id.String()+"/collected", nil) // or the next pass says so
			}
		})
	}
	all.Wait()
	c.damaged = map[ID]bool{}
	for i, d := range c.listed {
		switch err := outcomes[i]; {
		case err == nil:
			result.Collected++
		case errors.Is(err, ErrDamaged):
			c.damaged[d.id] = true
			result.Damaged++
		case remains(err):
			result.Remaining, failure = append(result.Remaining, Spooled{ID: d.id, Size: d.size}), cmp.Or(failure, err)
		}
	}
	return result, cmp.Or(unlisted, failure)
}

// CollectLast has the follower stop taking deliveries, and collects. It goes on after a connection has broken, for as long as another can be made.
func (c *Collector) CollectLast(ctx context.Context, from Dial, into *Folder, terms Terms) (Collection, error) {
	var undialled atomic.Bool
	dial := func(ctx context.Context) (net.Conn, error) {
		conn, err := from(ctx)
		undialled.Store(err != nil)
		return conn, err
	}
	for collected, idle := 0, 0; ; {
		result, err := c.Collect(ctx, dial, into, terms, true)
		if idle++; result.Collected > 0 {
			idle = 0
		}
		collected += result.Collected
		if err == nil || idle == mostIdle || ctx.Err() != nil || undialled.Load() || errors.Is(err, ErrFull) || errors.Is(err, ErrSpool) {
			result.Collected = collected
			return result, err
		}
	}
}

// Reopen has a follower take deliveries again after a last collection.
func Reopen(ctx context.Context, follower Dial) error {
	client, done := newClient(ctx, follower, func() {})
	defer done()
	return client.askSpool(http.MethodPost, "/open", nil)
}

func remains(outcome error) bool {
	return outcome != nil && !errors.Is(outcome, errHad) && !errors.Is(outcome, ErrDamaged)
}

func (c client) fetch(d listing, into *Folder, terms Terms) error {
	terms.Largest = d.size // its sender has been told that it is delivered, whatever the limit is now
	if err := into.admit(terms.InboxLimits); err != nil {
		return err
	}
	terms.past = d.past
	if err := into.noteAsking(d); disk.Full(err) {
		return errDiskFull
	} else if err != nil {
		return err
	}
	return c.askSpool(http.MethodGet, "/"+d.id.String(), func(sealed io.Reader) error { return into.open(d.id, sealed, d.size, terms) })
}

func (c *Collector) readList(answer *http.Response, body io.Reader) error {
	if answer.StatusCode == http.StatusNotModified {
		return nil
	}
	text, err := io.ReadAll(io.LimitReader(body, maxList))
	if err != nil || answer.StatusCode != http.StatusOK {
		return cmp.Or(err, ErrSpool)
	}
	var listed []listing
	for line := range strings.Lines(string(text)) {
		var d listing
		var name string
		_, err := fmt.Sscan(line, &name, &d.size, &d.past)
		id, ok := ParseID(name)
		if err != nil || !ok || d.size < 0 || d.size > 1<<60 || d.past < unseen || d.past > seen {
			return ErrSpool
		}
		d.id = id
		listed = append(listed, d)
	}
	c.tag, c.listed = answer.Header.Get("Etag"), listed
	return nil
}

// askSpool reads the body of a good answer with read, unless that is nil.
func (c client) askSpool(method, path string, read func(io.Reader) error) error {
	return c.do(method, path, nil, nil, func(answer *http.Response, body io.Reader) error {
		if answer.StatusCode != http.StatusOK {
			return ErrSpool
		} else if read == nil {
			return nil
		}
		return read(body)
	})
}
