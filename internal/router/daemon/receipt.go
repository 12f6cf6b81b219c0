package daemon

import (
	"context"

	"lanternwick.org/wick/internal/access/control"
	"lanternwick.org/wick/internal/access/relay"
)

var (
	_ control.Receipted = (*conn)(nil)
	_ relay.Accountable = (*conn)(nil)
)

// WantReceipt implements control.Receipted, for a conn that has been answered.
func (c *conn) WantReceipt() {
	c.d.mu.Lock()
	defer c.d.mu.Unlock()
	c.stream.WantReceipt()
	c.d.flushSoon()
}

// OwesReceipt implements relay.Accountable.
func (c *conn) OwesReceipt() bool {
	c.d.mu.Lock()
	defer c.d.mu.Unlock()
	return !c.dialled && c.stream.OwesReceipt()
}

// Disown implements relay.Accountable.
func (c *conn) Disown() {
	c.d.mu.Lock()
	defer c.d.mu.Unlock()
	if !c.dialled {
		c.stream.Disown()
	}
}

// Receipt implements control.Receipted.
func (c *conn) Receipt(ctx context.Context) error {
	defer context.AfterFunc(ctx, c.wake)()
	c.d.mu.Lock()
	defer c.d.mu.Unlock()
	for c.stream.Err() == nil && ctx.Err() == nil {
		c.changed.Wait()
	}
	if !c.stream.Delivered() {
		return control.ErrReset
	}
	return nil
}
