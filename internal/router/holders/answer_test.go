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
	for part, want := range map[filelist.Part]uint64{
		{From: firstPieces, Size: filelist.PieceSize}:                      longTransfer,
		{From: firstPieces, Size: maxGift}:                                 0,
		{From: firstPieces - filelist.PieceSize, Size: filelist.PieceSize}: 0,
	} {
		stream, reply := &expecting{}, httptest.NewRecorder()
		request := httptest.NewRequestWithContext(t.Context(), http.MethodGet, filelist.ContentURL(film, part.From, part.Size), nil)
		must(announcing(reply, request, stream).Write([]byte("bytes")))
		if stream.n != want || reply.Body.String() != "bytes" {
			t.Errorf("the part %+v is announced as %d, and has %q", part, stream.n, reply.Body)
		}
	}
}
