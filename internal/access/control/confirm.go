package control

import "context"

// A Confirmer can be told that a published folder is as its member wants it.
type Confirmer interface {
	// Confirm has followers and mirrors take the folder at a path as it is now. It reports whether they had been kept from that.
	Confirm(ctx context.Context, path string) (wasHeld bool, _ error)
}

// Confirm implements Confirmer.
func (c Client) Confirm(ctx context.Context, path string) (bool, error) {
	r, err := c.call(ctx, request{Op: opConfirm, Path: []byte(path)})
	return r.WasHeld, err
}
