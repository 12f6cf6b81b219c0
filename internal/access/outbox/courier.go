package outbox

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"maps"
	"math/rand/v2"
	"net"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"lanternwick.org/wick/internal/access/control"
	"lanternwick.org/wick/internal/access/inbox"
	"lanternwick.org/wick/internal/core/claim"
)

const (
	// Patience is how long a command waits while nothing is delivered.
	Patience = time.Minute
	// againAfter is the pause between the attempts that a command waits for.
	againAfter = 2 * time.Second
)

var (
	errAway    = errors.New("the inbox does not answer")
	errUndone  = errors.New("you had cancelled this delivery, and an older disk had brought it back: send the file again if you want it sent")
	errGone    = errors.New("you have taken it off the list")
	errRefused = errors.New(`an inbox keeps refusing a file of yours: see "wick outbox"`)
)

// A Mesh is what a Courier needs of its router.
type Mesh interface {
	// Online reports whether a connection would start at once. One that waited for a friend would show when that came up.
	Online() bool
	// Claim returns the mesh's on the block of a host.
	Claim(ctx context.Context, host string) (claim.Claim, error)
	Dial(ctx context.Context, host string) (net.Conn, error)
	// Cancelled reports whether the mesh has the notice that takes a delivery back, once the router has caught up.
	Cancelled(context.Context, inbox.ID) (bool, error)
}

// A Courier delivers what an Outbox has.
type Courier struct {
	outbox  Outbox
	mesh    Mesh
	running context.Context

	mu       sync.Mutex
	attempts map[inbox.ID]*attempt
}

// An attempt is one try at one delivery.
type attempt struct {
	cancel func()
	moves  atomic.Int64
	done   chan struct{}
	err    error
}

// NewCourier returns one that works until ctx ends.
func NewCourier(ctx context.Context, o Outbox, mesh Mesh) *Courier {
	return &Courier{outbox: o, mesh: mesh, running: ctx, attempts: map[inbox.ID]*attempt{}}
}

// Run retries what waits. After each look it tells report of the deliveries that need the member, or gives it nil.
func (c *Courier) Run(random *rand.Rand, report func(error)) {
	defer c.awaitAttempts()
	for pause(c.running, nextChance(random)) {
		c.outbox.sweep()
		c.EndCancelled()
		entries, trouble := c.outbox.List()
		for _, e := range entries {
			switch {
			case !e.Delivered.IsZero() && time.Since(e.Delivered) > remembered:
				_ = c.outbox.expire(e) // the next look tries again
			case e.Delivered.IsZero() && e.due(time.Now(), random) && c.mesh.Online():
				c.begin(e.ID, false)
			}
			if e.Delivered.IsZero() && e.Reached > freeAttempts {
				trouble = cmp.Or(trouble, errRefused)
			}
		}
		report(trouble)
	}
}

func (c *Courier) awaitAttempts() {
	c.mu.Lock()
	attempts := slices.Collect(maps.Values(c.attempts))
	c.mu.Unlock()
	for _, a := range attempts {
		<-a.done
	}
}

// EndCancelled ends the attempts at what the member has taken out, and returns once they send no more.
func (c *Courier) EndCancelled() {
	c.mu.Lock()
	attempts := maps.Clone(c.attempts)
	c.mu.Unlock()
	for id, a := range attempts {
		if _, err := os.Lstat(c.outbox.pathOf(id)); errors.Is(err, fs.ErrNotExist) {
			a.cancel()
			<-a.done
		}
	}
}

// Deliver tries now, for a member who waits. It gives up after Patience, which starts anew while an upload moves. The attempt then goes on without it.
// A file that its inbox will never take leaves the outbox.
func (c *Courier) Deliver(ctx context.Context, id inbox.ID) error {
	var furthest int64
	last := errAway
	for moved := time.Now(); ; {
		a := c.begin(id, true)
		for ended := false; !ended; {
			select {
			case <-a.done:
				ended, last = true, a.err
			case <-ctx.Done():
				return ctx.Err()
			case <-time.After(time.Second):
			}
			if moves := a.moves.Load(); moves > furthest {
				furthest, moved = moves, time.Now()
			} else if !ended && time.Since(moved) >= Patience {
				return last
			}
		}
		switch {
		case errors.Is(last, inbox.ErrTooLarge), errors.Is(last, inbox.ErrNoInbox), errors.Is(last, inbox.ErrDamaged):
			return errors.Join(last, c.outbox.Remove(id))
		case errors.Is(last, fs.ErrNotExist):
			return errGone
		case last == nil, errors.Is(last, errUndone), errors.Is(last, inbox.ErrFull), errors.Is(last, inbox.ErrForgedKey), errors.Is(last, inbox.ErrUnavailable),
			time.Since(moved)+againAfter >= Patience, !pause(ctx, againAfter):
			return last
		}
	}
}

// begin returns the attempt that is under way, or else a new one.
func (c *Courier) begin(id inbox.ID, asked bool) *attempt {
	c.mu.Lock()
	defer c.mu.Unlock()
	if a := c.attempts[id]; a != nil {
		return a
	}
	ctx, cancel := context.WithCancel(c.running)
	a := &attempt{cancel: cancel, done: make(chan struct{}), err: ctx.Err()}
	if a.err != nil {
		close(a.done)
		return a
	}
	c.attempts[id] = a
	go func() {
		defer cancel()
		a.err = c.try(ctx, id, asked, func() { a.moves.Add(1) })
		c.mu.Lock()
		defer c.mu.Unlock()
		delete(c.attempts, id)
		close(a.done)
	}()
	return a
}

// try counts the attempts that reach the inbox since the member last asked for one.
func (c *Courier) try(ctx context.Context, id inbox.ID, asked bool, moved func()) error {
	e, err := c.outbox.read(id)
	if err != nil || !e.Delivered.IsZero() {
		return err
	}
	var reached atomic.Bool
	to := inbox.Target{Moved: moved, Dial: c.dialer(e.Hosts, &reached)}
	before := e.Note
	var cancelled bool
	if to.Claim, err = c.mesh.Claim(ctx, e.Host); err == nil {
		cancelled, err = c.mesh.Cancelled(ctx, id)
	}
	if cancelled {
		return cmp.Or(c.outbox.Remove(id), errUndone)
	} else if err == nil {
		err = c.outbox.send(ctx, e, to)
	}
	if asked {
		e.Reached = 0
	} else if reached.Load() {
		e.Reached++
	}
	if err == nil {
		e.Delivered, e.Trouble = time.Now(), ""
	} else if ctx.Err() == nil {
		e.Trouble = err.Error()
	}
	if e.Note != before {
		_ = c.outbox.note(e) // or it is sent again, and the inbox knows the repeat
	}
	return err
}

// dialer tries each of an inbox's links, and sets reached if it answers.
func (c *Courier) dialer(hosts []string, reached *atomic.Bool) inbox.Dial {
	return func(ctx context.Context) (conn net.Conn, err error) {
		for _, host := range hosts { // an inbox is silent to a link that is revoked
			if conn, err = c.mesh.Dial(ctx, host); err == nil || errors.Is(err, control.ErrRefused) {
				reached.Store(true)
				break
			}
		}
		return conn, err
	}
}

func pause(ctx context.Context, wait time.Duration) bool {
	select {
	case <-time.After(wait):
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}
