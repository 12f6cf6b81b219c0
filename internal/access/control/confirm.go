package control

import "context"

// A Confirmer can be told that a published folder is as its member wants it.
type Confirmer interface {
	// Confirm has followers and mirrors take the folder at a path as it is now. It reports whether they had been kept from that.
	Confirm(ctx context.Context, path string) (wasHeld bool, _ error)
	// EditsFrom returns the Unix nanoseconds from which a file's time shows that it is an edit, and no old version that was put back.
	EditsFrom(ctx context.Context, path string) (int64, error)
}

// Confirm implements Confirmer.
func (c Client) Confirm(ctx context.Context, path string) (bool, error) {
	r, err := c.call(ctx, request{Op: opConfirm, Path: []byte(path)})
	return r.WasHeld, err
}

// EditsFrom implements Confirmer.
func (c Client) EditsFrom(ctx context.Context, path string) (int64, error) {
	r, err := c.call(ctx, request{Op: opEditsFrom, Path: []byte(path)})
	return r.EditsFrom, err
}
