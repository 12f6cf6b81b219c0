package nodemesh

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/session"
)

// Document is what a router answers with: its number, then bytes that depend on their offset.
func Document(server, kib int) []byte {
	body := make([]byte, kib<<10)
	_, _ = rand.NewChaCha8([32]byte{}).Read(body)
	body[0] = byte(server)
	return body
}

// Serve reads a size in KiB, and answers with that much.
func (r *Router) Serve(s *session.Stream) {
	var body []byte
	s.Notify = func() {
		var request [2]byte
		if body == nil {
			if n, _ := s.Read(request[:]); n == 0 {
				return
			}
			r.Requests++
			body = Document(r.Number, int(request[0])<<8|int(request[1]))
		}
		n, _ := s.Write(body)
		if body = body[n:]; len(body) == 0 {
			s.Notify = nil
			s.Close()
		}
	}
}

// A Fetch is one request for a Document.
type Fetch struct {
	Mesh        *Mesh
	Stream      *session.Stream
	KiB         int
	Body        bytes.Buffer
	Err         error
	Began, Took time.Duration
}

// Fetch asks a public block.
func (r *Router) Fetch(block claim.Address, kib int) *Fetch {
	return r.Follow(claim.Link{Block: block}, kib)
}

// Follow asks by a link.
func (r *Router) Follow(link claim.Link, kib int) *Fetch {
	return r.Read(r.Node.Open(r.now(), link, Web, []byte{byte(kib >> 8), byte(kib)}, session.Opening{Early: 2, Fixed: r.Mesh.Fixed, Nameless: !r.Mesh.Private}), kib)
}

// Read collects a stream's answer.
func (r *Router) Read(s *session.Stream, kib int) *Fetch {
	f := &Fetch{Mesh: r.Mesh, Stream: s, KiB: kib, Began: r.Mesh.Loop.Now()}
	buf := make([]byte, 32<<10)
	s.Notify = func() {
		for n := 1; n > 0 && f.Err == nil; {
			n, f.Err = s.Read(buf)
			f.Body.Write(buf[:n])
		}
		if f.Err != nil {
			f.Took, s.Notify = r.Mesh.Loop.Now()-f.Began, nil
			s.Close()
		}
	}
	r.Flush()
	return f
}

// Done reports whether the answer has ended or broken.
func (f *Fetch) Done() bool { return f.Err != nil }

// From checks that the whole document came from that router in time.
func (f *Fetch) From(server *Router, limit time.Duration) time.Duration {
	f.Mesh.T.Helper()
	f.Mesh.Must("the fetch ends", limit, f.Done)
	if !errors.Is(f.Err, io.EOF) || !bytes.Equal(f.Body.Bytes(), Document(server.Number, f.KiB)) {
		f.Mesh.T.Fatalf("fetch gave %d bytes and %v, not router %d's %d KiB", f.Body.Len(), f.Err, server.Number, f.KiB)
	}
	return f.Took
}

var errLate = errors.New("was late")

// Late returns an error unless the whole document comes as soon as is promised.
func (f *Fetch) Late() error {
	if f.Mesh.Until(Promised, f.Done); !errors.Is(f.Err, io.EOF) || f.Took > Promised {
		return fmt.Errorf("a page had %d bytes after %v, and %w", f.Body.Len(), f.Mesh.Loop.Now()-f.Began, errors.Join(f.Err, errLate))
	}
	return nil
}

// PagesArrive asks for a page every 3 s, and wants each within 30 s.
func PagesArrive(reader, owner *Router, block claim.Address, pages int) {
	reader.Mesh.T.Helper()
	var all []*Fetch
	for range pages {
		all = append(all, reader.Fetch(block, 50))
		reader.Mesh.Run(3 * time.Second)
	}
	for i, f := range all {
		if took := f.From(owner, 30*time.Second); took > 30*time.Second {
			reader.Mesh.T.Errorf("page %d took %v", i, took)
		}
	}
}
