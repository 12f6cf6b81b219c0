package holders

import (
	"net"
	"net/http"
	"net/http/httptest"
	"testing"

	"lanternwick.org/wick/internal/access/filelist"
)

type expecting struct {
	net.Conn
	n uint64
}

func (e *expecting) Expect(n uint64) { e.n = n }

func TestALaterPieceIsAnnouncedAsALongTransfer(t *testing.T) {
	film := filelist.Entry{Name: "film", Size: 20 << 20, Sum: filelist.Sum{1}}
	for size, want := range map[int64]uint64{filelist.PieceSize: longTransfer, maxGift: 0} {
		stream, reply := &expecting{}, httptest.NewRecorder()
		request := httptest.NewRequestWithContext(t.Context(), http.MethodGet, filelist.ContentURL(film, filelist.PieceSize, size), nil)
		must(announcing(reply, request, stream).Write([]byte("bytes")))
		if stream.n != want || reply.Body.String() != "bytes" {
			t.Errorf("a part of %d bytes is announced as %d, and has %q", size, stream.n, reply.Body)
		}
	}
}
