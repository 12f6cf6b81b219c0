package fetch

import (
	"io"
	"strings"
	"testing"
	"testing/synctest"
)

const aSmallUpload = "PUT / HTTP/1.1\r\nContent-Length: 2\r\n\r\nab"

// untaken is a stream whose holder has handed nothing to its program.
type untaken struct{ *scripted }

func (untaken) Taken() uint64 { return 0 }

func TestAConnectionThatMayHaveLostBytesNeitherMovesNorEndsInGoodOrder(t *testing.T) {
	for name, c := range map[string]struct {
		first, next string
		taken       bool
	}{
		"an upload that was answered and not read": {aSmallUpload, "", false},
		"a request behind one":                     {aSmallUpload, aGet, false},
		"half a request":                           {aGet, "POST / HT", true},
		"half a request behind a whole one":        {aGet, aGet + "POST / HT", true},
	} {
		synctest.Test(t, func(t *testing.T) {
			s := &script{replies: []reply{gone(anEmptyAnswer), whole(anEmptyAnswer)}, piece: 1 << 10}
			own := s.dial(0)
			conn := Follow(own)
			if !c.taken {
				conn = Follow(untaken{own})
			}
			_, _ = io.WriteString(conn, c.first)
			_, _ = io.ReadFull(conn, make([]byte, len(anEmptyAnswer)))
			_, _ = io.WriteString(conn, c.next)
			if got, err := io.ReadAll(conn); err == nil || len(got) > 0 || len(s.streams) != 1 {
				t.Errorf("%s: the program has %q and %v, after %d streams", name, got, err, len(s.streams))
			}
		})
	}
}

func TestAPipelinedRequestAvoidsEveryHolderThatHasHadIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &script{replies: []reply{gone(""), gone(anEmptyAnswer), whole(anEmptyAnswer)}, piece: 1 << 10}
		conn := Follow(s.dial(0))
		_, _ = io.WriteString(conn, aGet+aGet)
		_, _ = io.ReadFull(conn, make([]byte, len(anEmptyAnswer)))
		synctest.Wait()
		if got, err := io.ReadAll(conn); err != nil || string(got) != anEmptyAnswer || s.streams[2].avoids != 2 {
			t.Errorf("the program has %q and %v, and the last try avoids %d holders", got, err, s.streams[len(s.streams)-1].avoids)
		}
	})
}

// overtaken is a stream whose program does something just as another holder is dialled.
type overtaken struct {
	*scripted
	meanwhile func()
}

func (s *overtaken) DialAnother(opening []byte, avoid ...Stream) Stream {
	s.meanwhile()
	return s.scripted.DialAnother(opening, avoid...)
}

func TestAnUploadThatIsWrittenDuringARetryStopsTheMove(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &script{replies: []reply{gone(""), whole(anEmptyAnswer)}, piece: 1 << 10}
		own := &overtaken{scripted: s.dial(0)}
		conn := Follow(own)
		own.meanwhile = func() { _, _ = io.WriteString(conn, aSmallUpload) }
		_, _ = io.WriteString(conn, aGet)
		got, err := io.ReadAll(conn)
		synctest.Wait()
		if err == nil || len(got) > 0 || strings.Contains(string(s.streams[1].heard), "PUT") {
			t.Errorf("the program has %q and %v, and the other holder %q", got, err, s.streams[1].heard)
		}
	})
}

// No digest of the whole file is checked at the end of a part.
func TestAPartOfAFileIsNeverFinishedFromAnotherVersion(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		edited, first := strings.ToUpper(film), partOf(fileFields(film), film, 2, 20)
		s := &script{replies: []reply{gone(without(10, first)), whole(partOf(fileFields(edited), edited, 10, 20))}, piece: 1 << 10}
		conn := Follow(s.dial(0))
		_, _ = io.WriteString(conn, aGet)
		if got, err := io.ReadAll(conn); err == nil || string(got) != without(10, first) {
			t.Errorf("the program has %q and %v", got, err)
		}
	})
}
