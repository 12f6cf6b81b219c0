// Package conversation carries local programs' UDP datagrams across the mesh, with one stream for
// each pair of sockets.
package conversation

import (
	"context"
	"slices"
	"sync"
	"time"

	"lanternwick.org/wick/internal/access/control"
)

const (
	// Limit is the most conversations in a Table. A new one then ends the least recently used.
	Limit = 256
	// backlog datagrams may wait while a stream opens or is slow; more are dropped.
	backlog  = 32
	idleTime = 2 * time.Minute
)

// Ends joins one conversation to the mesh and to its program.
type Ends struct {
	Dial  func(context.Context) (control.Stream, error)
	Reply func(datagram []byte)
}

// Table holds conversations by the caller's name for them. The zero value is empty.
type Table[Name comparable] struct {
	mu      sync.Mutex
	byName  map[Name]*conversation
	workers sync.WaitGroup
}

type conversation struct {
	waiting chan []byte
	end     context.CancelFunc
	used    time.Time // of the last datagram either way; guarded by Table.mu
}

// Send passes on a copy of a datagram, and never blocks. If the name is new it calls begin, and
// that conversation lasts until it is idle or broken, or ctx ends.
func (t *Table[Name]) Send(ctx context.Context, name Name, datagram []byte, begin func() Ends) {
	t.mu.Lock()
	defer t.mu.Unlock()
	c := t.byName[name]
	if c == nil {
		t.makeRoom()
		ctx, end := context.WithCancel(ctx)
		c = &conversation{waiting: make(chan []byte, backlog), end: end}
		t.byName[name] = c
		ends := begin()
		t.workers.Go(func() {
			defer t.remove(name, c)
			t.carry(ctx, c, ends)
		})
	}
	c.used = time.Now()
	select {
	case c.waiting <- slices.Clone(datagram):
	default:
	}
}

// Wait returns once every conversation has ended.
func (t *Table[Name]) Wait() { t.workers.Wait() }

func (t *Table[Name]) makeRoom() {
	if t.byName == nil {
		t.byName = map[Name]*conversation{}
	}
	if len(t.byName) < Limit {
		return
	}
	var oldest *conversation
	var oldestName Name
	for name, c := range t.byName {
		if oldest == nil || c.used.Before(oldest.used) {
			oldest, oldestName = c, name
		}
	}
	oldest.end()
	delete(t.byName, oldestName)
}

func (t *Table[Name]) remove(name Name, c *conversation) {
	c.end()
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.byName[name] == c {
		delete(t.byName, name)
	}
}

func (t *Table[Name]) carry(ctx context.Context, c *conversation, ends Ends) {
	stream, err := ends.Dial(ctx)
	if err != nil {
		return
	}
	context.AfterFunc(ctx, stream.Abort)
	idle := time.AfterFunc(idleTime, c.end)
	defer idle.Stop()
	service := control.Datagrams(stream)
	t.workers.Go(func() {
		defer c.end()
		buffer := make([]byte, control.MaxDatagram)
		for n, err := service.Read(buffer); err == nil; n, err = service.Read(buffer) {
			idle.Reset(idleTime)
			t.mu.Lock()
			c.used = time.Now()
			t.mu.Unlock()
			ends.Reply(buffer[:n])
		}
	})
	for err == nil {
		select {
		case datagram := <-c.waiting:
			idle.Reset(idleTime)
			_, err = service.Write(datagram)
		case <-ctx.Done():
			return
		}
	}
}
