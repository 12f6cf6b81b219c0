package control

import "context"

// A ReleaseReader can ask friends for the files of the release that they offer, whichever version they run.
type ReleaseReader interface {
	// ReadRelease returns some bytes from an offset on, or none at the end. A file is named as in a tunnel.Want. Nothing is checked.
	ReadRelease(ctx context.Context, friend string, file [32]byte, offset uint32) ([]byte, error)
}

// ReadRelease implements ReleaseReader.
func (c Client) ReadRelease(ctx context.Context, friend string, file [32]byte, offset uint32) ([]byte, error) {
	r, err := c.call(ctx, request{Op: opReadRelease, Name: friend, File: file, Offset: offset})
	return r.Bytes, err
}
