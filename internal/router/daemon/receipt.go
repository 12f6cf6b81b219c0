package daemon

import (
	"context"

	"lanternwick.org/wick/internal/access/control"
)

var _ control.Receipted = (*conn)(nil)

// WantReceipt implements control.Receipted, for a conn that has been answered.
func (c *conn) WantReceipt() {
	c.d.mu.Lock()
	defer c.d.mu.Unlock()
	c.stream.WantReceipt()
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
