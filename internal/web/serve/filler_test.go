package serve

import (
	"io"
	"slices"
	"strings"
	"testing"
)

// told notes the ends that a stream has been told of and has reached.
type told struct {
	io.Reader
	written, end uint64
	ends, acks   []uint64
}

func (s *told) Expect(uint64)       {}
func (s *told) Acknowledge()        { s.acks = append(s.acks, s.written) }
func (s *told) EndMessage(n uint64) { s.end = s.written + n }

func (s *told) Write(p []byte) (int, error) {
	before := s.written
	s.written += uint64(len(p))
	if before < s.end && s.end <= s.written {
		s.ends = append(s.ends, s.end)
	}
	return len(p), nil
}

func TestEachAnswersEndIsToldBeforeItIsWritten(t *testing.T) {
	const sized, inChunks = "HTTP/1.1 200 OK\r\nContent-Length: 9\r\n\r\n", "HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n5\r\n0\r\n\r\n\r\n0\r\n"
	answers := []string{
		sized, ok, "HTTP/1.1 103 Hints\r\nLink: </a>\r\n\r\n" + ok, inChunks + "\r\n", inChunks + "Sum: 1\r\n\r\n",
		strings.Replace(sized, "200", "304", 1), "HTTP/1.0 200 OK\r\n\r\n" + ok,
	}
	var all string
	var want []uint64
	for _, answer := range answers {
		all += answer
		want = append(want, uint64(len(all)))
	}
	want[len(want)-1]++ // the stream's end
	for size := 1; size <= len(all); size++ {
		stream := &told{Reader: strings.NewReader("HEAD / HTTP/1.1\r\n\r\n" + strings.Repeat(get, len(answers)-1))}
		f := NewFiller(stream)
		_, _ = io.ReadAll(f)
		for piece := range slices.Chunk([]byte(all), size) {
			_, _ = f.Write(piece)
		}
		f.End()
		_, _ = stream.Write([]byte{0})
		if !slices.Equal(stream.ends, want) {
			t.Fatalf("in pieces of %d, the ends are %v and not %v", size, stream.ends, want)
		}
	}
}

func TestOnlyAnUploadIsAcknowledgedAheadOfItsAnswer(t *testing.T) {
	stream := &told{}
	f := NewFiller(stream)
	for _, request := range []string{get, "POST / HTTP/1.1\r\nContent-Length: 2\r\n\r\nab", get} {
		stream.Reader = strings.NewReader(request)
		_, _ = io.ReadAll(f)
		_, _ = io.WriteString(f, ok)
	}
	if !slices.Equal(stream.acks, []uint64{uint64(len(ok))}) {
		t.Errorf("the acks went out at %v", stream.acks)
	}
}
