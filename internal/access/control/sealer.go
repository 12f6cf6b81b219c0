package control

import "context"

// A Sealer sends friends a sealed copy of its member's decisions, at a fixed pace.
type Sealer interface {
	// WaitSealable waits, while pages leave, until the next can take all the readers that no friend has.
	WaitSealable(context.Context) error
}

// WaitSealable implements Sealer.
func (c Client) WaitSealable(ctx context.Context) error {
	_, err := c.call(ctx, request{Op: opWaitSealable})
	return err
}
