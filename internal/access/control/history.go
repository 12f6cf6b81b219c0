package control

import (
	"context"
	"errors"
	"net"
)

// A Historian lets commands reach the copies of a site's folders: those of its followers, or a follower's own.
type Historian interface {
	// Keepers names the followers of the block with a host name. It gives those within reach a moment to take the latest changes.
	// A follower names only itself, as "", and only while it keeps its copies.
	Keepers(ctx context.Context, host string) (Keepers, error)
	// DialKeeper opens a connection to one of them, which speaks HTTP. For a host name that is as package history describes, and a first holder
	// is its own history.OrderBook. For the path of a published folder it gives files, as to a holder.
	DialKeeper(ctx context.Context, hostOrPath, name string) (net.Conn, error)
	// Mending scans a first holder's folder, and says where it is not as the site is.
	Mending(ctx context.Context, path string) (Mending, error)
}

// Keepers are the holders that keep a folder's history.
type Keepers struct {
	Present []string `json:"present,omitempty"`
	Absent  []string `json:"absent,omitempty"`
}

// A Mending has lines as in a folder's list, since names may not be UTF-8.
type Mending struct {
	Files   []string `json:"files,omitempty"`   // what the site has at paths that differ, are in doubt or are away
	Deleted []string `json:"deleted,omitempty"` // paths that the folder has, and the site has deleted
	Unknown []string `json:"unknown,omitempty"` // paths of which no version is known to be the latest
	// Had has the short hashes of the contents that each path has had, by its percent-encoded name.
	Had map[string][]uint64 `json:"had,omitempty"`
}

// Keepers implements Historian.
func (c Client) Keepers(ctx context.Context, path string) (Keepers, error) {
	r, err := c.call(ctx, request{Op: opKeepers, Path: []byte(path)})
	return r.Keepers, err
}

// DialKeeper implements Historian.
func (c Client) DialKeeper(ctx context.Context, path, name string) (net.Conn, error) {
	conn, _, err := c.open(ctx, request{Op: opDialKeeper, Path: []byte(path), Name: name})
	if err != nil {
		return nil, err
	}
	return conn, nil
}

// Mending implements Historian.
func (c Client) Mending(ctx context.Context, path string) (Mending, error) {
	r, err := c.call(ctx, request{Op: opMending, Path: []byte(path)})
	return r.Mending, err
}

func (s *server) answerHistorian(ctx context.Context, req request) (r reply, stream Stream, err error) {
	historian, ok := s.router.(Historian)
	switch path := string(req.Path); {
	case !ok:
		err = errors.ErrUnsupported
	case req.Op == opKeepers:
		r.Keepers, err = historian.Keepers(ctx, path)
	case req.Op == opMending:
		r.Mending, err = historian.Mending(ctx, path)
	default:
		var conn net.Conn
		if conn, err = historian.DialKeeper(ctx, path, req.Name); err == nil {
			stream = framed{conn}
		}
	}
	return r, stream, err
}

// A framed stream carries messages that state their own ends, so any end of the stream may simply close it.
type framed struct{ net.Conn }

func (f framed) CloseWrite() error { return f.Close() }
func (f framed) Abort()            { f.Close() }
