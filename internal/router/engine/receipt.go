package engine

import (
	"context"

	"lanternwick.org/wick/internal/stream"
	"lanternwick.org/wick/internal/stream/relay"
)

var (
	_ stream.Receipted  = (*Conn)(nil)
	_ relay.Accountable = (*Conn)(nil)
)

// WantReceipt implements stream.Receipted.
func (c *Conn) WantReceipt() {
	c.e.mu.Lock()
	defer c.e.mu.Unlock()
	c.wantsReceipt = true
	if c.stream != nil {
		c.stream.WantReceipt()
		c.e.flushSoon()
	}
}

// OwesReceipt implements relay.Accountable.
func (c *Conn) OwesReceipt() bool {
	c.e.mu.Lock()
	defer c.e.mu.Unlock()
	return !c.dialled && c.stream.OwesReceipt()
}

// Disown implements relay.Accountable.
func (c *Conn) Disown() {
	c.e.mu.Lock()
	defer c.e.mu.Unlock()
	if !c.dialled {
		c.stream.Disown()
	}
}

// Receipt implements stream.Receipted.
func (c *Conn) Receipt(ctx context.Context) error {
	defer context.AfterFunc(ctx, c.wake)()
	c.e.mu.Lock()
	defer c.e.mu.Unlock()
	for c.stream != nil && c.stream.Err() == nil && ctx.Err() == nil {
		c.changed.Wait()
	}
	if c.stream == nil || !c.stream.Delivered() {
		return stream.ErrReset
	}
	return nil
}

// AwaitUntaken returns nil once the other end is known to have read all that was written but at most some bytes.
// Unlike AwaitTaken, it goes on waiting if that end writes or half-closes. The conn must have started.
func (c *Conn) AwaitUntaken(ctx context.Context, most uint64) error {
	return c.waitUntil(ctx, func() bool { return c.stream.Untaken() <= most })
}
