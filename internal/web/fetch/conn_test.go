package fetch

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"lanternwick.org/wick/internal/core/session"
	"lanternwick.org/wick/internal/harness/long"
	"lanternwick.org/wick/internal/stream"
	"lanternwick.org/wick/internal/web/takeover"
)

// A reply is all that one stream brings, and how that ends.
type reply struct {
	text string
	end  error
}

// errNobody ends a search that has found no holder.
var errNobody = errors.Join(stream.ErrUnreachable, session.ErrUnreachable)

func gone(text string) reply  { return reply{text, session.ErrGone} }
func whole(text string) reply { return reply{text, io.EOF} }

// A script gives each new stream the next reply, in pieces of one size. When there is none left, no holder answers.
type script struct {
	replies    []reply
	piece      int
	repetition session.Repetition
	streams    []*scripted
}

type scripted struct {
	Stream
	*script
	reply
	heard            []byte
	avoids, expected int
	dialled          time.Time
}

func (s *script) dial(avoids int) *scripted {
	next := &scripted{script: s, reply: reply{end: errNobody}, avoids: avoids, dialled: time.Now()}
	if len(s.replies) > 0 {
		next.reply, s.replies = s.replies[0], s.replies[1:]
	}
	s.streams = append(s.streams, next)
	return next
}

func (s *scripted) ReadOrMiss(p []byte) (int, error) {
	if s.text == "" {
		return 0, s.end
	}
	n := copy(p[:min(len(p), s.piece)], s.text)
	s.text = s.text[n:]
	return n, nil
}

func (s *scripted) Write(p []byte) (int, error) {
	s.heard = append(s.heard, p...)
	return len(p), nil
}

func (s *scripted) DialAnother(opening []byte, avoid ...Stream) Stream {
	other := s.dial(len(avoid))
	other.heard = slices.Clone(opening)
	return other
}

func (s *scripted) Send(p []byte, _ session.Opening, _ bool) (int, error) { return s.Write(p) }
func (s *scripted) Taken() uint64                                         { return uint64(len(s.heard)) }
func (*scripted) AwaitHolder(context.Context, takeover.Patience) error    { return nil }
func (*scripted) AwaitTaken(context.Context, uint64) error                { return nil }
func (*scripted) SetReadDeadline(time.Time) error                         { return nil }
func (*scripted) SetWriteDeadline(time.Time) error                        { return nil }
func (s *scripted) Expect(n uint64)                                       { s.expected = len(s.heard) + int(n) }
func (s *scripted) Repetition() session.Repetition                        { return s.repetition }
func (s *scripted) GreetedAt() time.Time                                  { return s.dialled }
func (*scripted) AllowRestarted()                                         {}
func (*scripted) Answered()                                               {}
func (*scripted) Abort()                                                  {}

const aGet, anEmptyAnswer = "GET /film HTTP/1.1\r\nHost: a\r\n\r\n", "HTTP/1.1 200 OK\r\nContent-Length: 0\r\n\r\n"

var pieces = []int{1 << 20, 7, 1}

// Each case is what the program writes and reads in turn, and what the next holder gets if its own is lost after the last write.
func TestOnlySafeRequestsThatAwaitTheirAnswersAreRepeated(t *testing.T) {
	const post = "POST / HTTP/1.1\r\nContent-Length: 31\r\n\r\n"
	const chunks = "Transfer-Encoding: chunked\r\n\r\n2;x\r\nab\r\n0\r\nTrailer: 1\r\n\r\n"
	long := "GET /" + strings.Repeat("a", 5000) + " HTTP/1.1\r\ncookie:" + strings.Repeat("b", 5000) + "\n\n"
	for name, c := range map[string]struct {
		turns []string
		want  string
	}{
		"a long header":             {[]string{long}, long},
		"a TLS hello":               {[]string{"\x16\x03\x01\x00\x05\x01a\n\nb"}, ""},
		"an SSH banner":             {[]string{"SSH-2.0-a b\r\n"}, ""},
		"another protocol's GET":    {[]string{"GET key\r\n"}, ""},
		"behind a greeting":         {[]string{"", "220 ready\r\n", aGet}, ""},
		"half a request":            {[]string{aGet[:len(aGet)-2]}, ""},
		"a second request":          {[]string{long, "HTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\nab", aGet}, aGet},
		"after chunks":              {[]string{long, "HTTP/1.1 103 Hints\r\n\r\nHTTP/1.1 200 OK\r\n" + chunks, aGet}, aGet},
		"after HEAD":                {[]string{"HEAD / HTTP/1.1\r\n\r\n", "HTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\n", aGet}, aGet},
		"after an answered POST":    {[]string{"POST / HTTP/1.1\r\n" + chunks, anEmptyAnswer, aGet}, aGet},
		"after a large upload":      {[]string{"PUT / HTTP/1.1\r\nContent-Length: 20000\r\n\r\n" + strings.Repeat("a", 20000), anEmptyAnswer, aGet}, ""},
		"pipelined":                 {[]string{long + aGet}, long + aGet},
		"before a POST":             {[]string{aGet + "POST / HTTP/1.1\r\n\r\n"}, ""},
		"a POST":                    {[]string{aGet, anEmptyAnswer, "POST / HTTP/1.1\r\n\r\n"}, ""},
		"behind a POST":             {[]string{"POST / HTTP/1.1\r\n\r\n", "HTTP/1.1 100 Continue\r\n\r\n", aGet}, ""},
		"a body after an early end": {[]string{post, anEmptyAnswer, aGet}, ""},
		"the body of a GET":         {[]string{"GET" + post[4:], "", aGet}, ""},
		"after an upgrade":          {[]string{aGet, "HTTP/1.1 101 OK\r\n\r\n", aGet}, ""},
		"an upgrade":                {[]string{"GET /chat HTTP/1.1\r\nConnection: Upgrade\r\nUpgrade: websocket\r\n\r\n"}, ""},
		"in a tunnel":               {[]string{"CONNECT a:1 HTTP/1.1\r\n\r\n", anEmptyAnswer, aGet}, ""},
	} {
		for _, piece := range pieces {
			synctest.Test(t, func(t *testing.T) {
				s := &script{replies: []reply{gone(""), whole(anEmptyAnswer)}, piece: piece}
				own := s.dial(0)
				conn := Follow(own)
				for i, turn := range c.turns {
					if i%2 == 1 {
						own.text = turn
						_, _ = io.ReadFull(conn, make([]byte, len(turn)))
						continue
					}
					for p := range slices.Chunk([]byte(turn), piece) {
						_, _ = conn.Write(p)
					}
				}
				_, _ = io.ReadAll(conn)
				synctest.Wait()
				var got []byte
				for _, other := range s.streams[1:] {
					got = append(got, other.heard...)
				}
				if string(got) != c.want {
					t.Errorf("%s, in pieces of %d: %.60q is repeated", name, piece, got)
				}
			})
		}
	}
}

// Links send short transfers first, so an upload must say how long it is.
func TestUploadLength(t *testing.T) {
	const head = "PUT /a HTTP/1.1\r\ncontent-length: 5000\r\n\r\n"
	for sent, want := range map[string]int{head + "abc": len(head) + 5000, aGet + head: len(aGet+head) + 5000, aGet: 0, "PUT a\r\n": 0} {
		for _, piece := range pieces {
			stream := new(script).dial(0)
			conn := Follow(stream)
			for p := range slices.Chunk([]byte(sent), piece) {
				_, _ = conn.Write(p)
			}
			if stream.expected != want {
				t.Errorf("%q, in pieces of %d, is said to have %d bytes", sent, piece, stream.expected)
			}
		}
	}
}

func TestAHeaderInManyPiecesIsNotReadAgainForEach(t *testing.T) {
	answer := "HTTP/1.1 204 OK\r\n" + strings.Repeat("Link: </a>\r\n", 200) + "\r\n"
	allocations := testing.AllocsPerRun(1, func() {
		conn := Follow((&script{replies: []reply{whole(answer)}, piece: 1}).dial(0))
		_, _ = io.WriteString(conn, aGet)
		if got, _ := io.ReadAll(conn); string(got) != answer {
			t.Errorf("the program has %q", got)
		}
	})
	if allocations > float64(len(answer)) {
		t.Errorf("%v allocations for %d bytes", allocations, len(answer))
	}
}

const film = "a film of 26 bytes, or so."

func fileFields(content string) string {
	sum := sha256.Sum256([]byte(content))
	return "Wick-Resumable: yes\r\nRepr-Digest: sha-256=:" + base64.StdEncoding.EncodeToString(sum[:]) + ":\r\n"
}

func sized(fields, body string) string {
	return fmt.Sprintf("HTTP/1.1 200 OK\r\n%sContent-Length: %d\r\n\r\n%s", fields, len(body), body)
}

func partOf(fields, content string, from, to int) string {
	return fmt.Sprintf("HTTP/1.1 206 Partial Content\r\n%sContent-Range: bytes %d-%d/%d\r\nContent-Length: %d\r\n\r\n%s", fields, from, to-1, len(content), to-from, content[from:to])
}

func without(last int, text string) string { return text[:len(text)-last] }

func TestTheProgramGetsOneWholeAnswerOrABreak(t *testing.T) {
	long.Test(t)
	edited := strings.Replace(film, "so", "no", 1)
	file, page, gzip := fileFields(film), "ETag: 1\r\n", "Content-Encoding: gzip\r\n"
	notYet := reply{end: errors.Join(errNobody, session.ErrNotYet)}
	for name, c := range map[string]struct {
		first  string // whose last 10 bytes its holder does not send
		others []reply
		ranges string // that the others are asked for, with - for the whole answer
		breaks bool
	}{
		"the same page":            {sized("Date: 9\r\n", film), []reply{whole("HTTP/1.1 103 Hints\r\n\r\n" + sized("Date: 10\r\nConnection: close\r\n", film))}, "-", false},
		"at a third holder":        {sized(page, film), []reply{gone(without(15, sized(page, film))), whole(sized(page, film))}, "- -", false},
		"at a holder that is late": {sized(page, film), []reply{notYet, notYet, notYet, notYet, whole(sized(page, film))}, "- - - - -", false},
		"another version":          {sized(page, film), []reply{whole(sized("ETag: 2\r\n", film))}, "-", true},
		"another start":            {sized(page, film), []reply{whole(sized(page, "A"+film[1:]))}, "-", true},
		"no HTTP":                  {sized(page, film), []reply{whole(film)}, "-", true},
		"an answer that ends":      {"HTTP/1.1 200 OK\r\n\r\n" + film, []reply{whole("HTTP/1.1 200 OK\r\n\r\na film")}, "-", true},
		"a feed":                   {sized("Content-Type: Text/Event-Stream; x=y\r\n", film), nil, "", true},
		"a program's digest":       {sized(file[len("Wick-Resumable: yes\r\n"):], film), nil, "- - - - -", true},

		"a file":                  {sized(file, film), []reply{whole(partOf(file, film, 16, 26))}, "16-25", false},
		"a file, twice":           {sized(file, film), []reply{gone(without(4, partOf(file, film, 16, 26))), whole(partOf(file, film, 22, 26))}, "16-25 22-25", false},
		"a part of a file":        {partOf(file, film, 2, 20), []reply{whole(partOf(file, film, 10, 20))}, "10-19", false},
		"a file in doubt":         {sized(file, film), []reply{whole("HTTP/1.1 503 Wait\r\n\r\n"), whole(partOf(file, film, 16, 26))}, "16-25 16-25", false},
		"a file with no hash":     {sized(file+page, film), []reply{whole(partOf("", film, 16, 26)), whole(sized("", film))}, "16-25 -", false},
		"another range":           {sized(file, film), []reply{whole(partOf(file, film, 15, 26)), whole(sized(file, film))}, "16-25 -", false},
		"an edited file":          {sized(file, film), []reply{whole(partOf(fileFields(edited), edited, 16, 26))}, "16-25", true},
		"a stale digest":          {sized(file, film), []reply{whole(partOf(file, edited, 16, 26))}, "16-25", true},
		"an edit with no hash":    {sized(file, film), []reply{whole(partOf("", edited, 16, 26)), whole(sized("", edited))}, "16-25 -", true},
		"a compressed file":       {sized(file+gzip, film), []reply{whole(sized(file+gzip, film))}, "-", false},
		"one that is plain there": {sized(file+gzip, film), []reply{whole(sized(file, film))}, "-", true},
		"another compressor":      {sized(file+gzip, film), []reply{whole(sized(fileFields(edited)+gzip, edited))}, "-", true},
		"a deleted file":          {sized(file, film), []reply{whole("HTTP/1.1 404 No\r\n\r\n")}, "16-25", true},
	} {
		for _, piece := range pieces {
			synctest.Test(t, func(t *testing.T) {
				s := &script{replies: append([]reply{gone(without(10, c.first))}, c.others...), piece: piece}
				conn := Follow(s.dial(0))
				_, _ = io.WriteString(conn, aGet)
				got, err := io.ReadAll(conn)
				if c.breaks != (err != nil) || c.breaks == (len(got) == len(c.first)) || !c.breaks && string(got) != c.first {
					t.Errorf("%s, in pieces of %d: the program has %q and %v", name, piece, got, err)
				}
				var ranges []string
				for i, other := range s.streams[1:] {
					_, asked, _ := strings.Cut(string(other.heard), "Range: bytes=")
					ranges = append(ranges, strings.TrimSpace(asked))
					if asked == "" {
						ranges[i] = "-"
					}
					if !strings.Contains(c.first, resumable) && other.avoids != i+1 {
						t.Errorf("%s: retry %d avoids %d holders", name, i+1, other.avoids)
					}
				}
				if got := strings.Join(ranges, " "); got != c.ranges {
					t.Errorf("%s, in pieces of %d: the others were asked for %q", name, piece, got)
				}
			})
		}
	}
}

func TestTheSearchForAHolderThatIsNeverReadyEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &script{replies: append([]reply{gone("")}, slices.Repeat([]reply{{end: session.ErrNotYet}}, 100)...)}
		conn, begun := Follow(s.dial(0)), time.Now()
		_, _ = io.WriteString(conn, aGet)
		if _, err := io.ReadAll(conn); err == nil || time.Since(begun) < 20*time.Second || time.Since(begun) > 30*time.Second {
			t.Errorf("after %v the program has %v", time.Since(begun), err)
		}
	})
}

// The loss of a holder can hide the others for a while.
func TestOneSearchThatFindsNobodyEndsNoRequest(t *testing.T) {
	for folder, searches := range map[bool]int{false: 3, true: 7} {
		for _, failure := range []error{errNobody, errors.Join(errNobody, session.ErrNoOther), session.ErrRefused} {
			synctest.Test(t, func(t *testing.T) {
				s := &script{piece: 1}
				if folder {
					s.repetition = session.AtAnyHolder
				}
				s.replies = slices.Concat([]reply{gone("")}, slices.Repeat([]reply{{end: failure}}, searches), []reply{whole(anEmptyAnswer)})
				conn := Follow(s.dial(0))
				_, _ = io.WriteString(conn, aGet)
				if got, err := io.ReadAll(conn); string(got) != anEmptyAnswer {
					t.Errorf("after %d searches that end in %v, the program has %q and %v", searches, failure, got, err)
				}
				if avoids := s.streams[len(s.streams)-1].avoids; (avoids == 0) != folder {
					t.Errorf("the last search avoids %d holders; folder: %v", avoids, folder)
				}
			})
		}
	}
}

func TestAProgramsResetIsFinal(t *testing.T) {
	s := &script{replies: []reply{{"", stream.ErrReset}, whole(anEmptyAnswer)}}
	conn := Follow(s.dial(0))
	_, _ = io.WriteString(conn, aGet)
	if _, err := io.ReadAll(conn); !errors.Is(err, stream.ErrReset) || len(s.streams) != 1 {
		t.Errorf("the program has %v, after %d streams", err, len(s.streams))
	}
}

// The parser leaves one of several fields that state a length, so those are left out here.
func FuzzBytesPassAsTheyAre(f *testing.F) {
	f.Add(aGet, sized("", film), byte(3))
	f.Add(aGet+aGet, "HTTP/1.1 304 Same\r\n\r\nHTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n1\r\na\r\n0\r\nSum: 1\r\n\r\n", byte(3))
	f.Add(aGet, "HTTP/1.1 200 OK\r\nCut: of", byte(0))
	f.Add(aGet, "HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\nx\r\nrest", byte(200))
	f.Add(aGet, "HTTP/1.1 101 \r\n\r\nHT", byte(1))
	f.Add("PING", "HT", byte(1))
	f.Fuzz(func(t *testing.T, sent, answer string, piece byte) {
		lower := strings.ToLower(answer)
		if lengths := strings.Count(lower, "content-length"); lengths > 0 && (lengths+strings.Count(lower, "transfer-encoding") > 1 || strings.Contains(lower, ",")) {
			return
		}
		s := &script{replies: []reply{whole(answer)}, piece: 1 + int(piece)}
		conn := Follow(s.dial(0))
		_, _ = io.WriteString(conn, sent)
		if got, err := io.ReadAll(conn); err != nil || string(got) != answer || !bytes.Equal(s.streams[0].heard, []byte(sent)) {
			t.Errorf("%q became %q, %v", answer, got, err)
		}
	})
}

func TestARequestThatAnUnknownHolderMayHaveHadIsNotRepeated(t *testing.T) {
	for _, replies := range [][]reply{{{"", session.ErrUnanswered}}, {gone(""), {"", session.ErrUnanswered}}} {
		synctest.Test(t, func(t *testing.T) {
			s := &script{replies: append(replies, whole(anEmptyAnswer)), piece: 100}
			conn := Follow(s.dial(0))
			_, _ = io.WriteString(conn, aGet)
			if _, err := io.ReadAll(conn); err == nil || len(s.streams) != len(replies) {
				t.Errorf("the program has %v, after %d streams", err, len(s.streams))
			}
		})
	}
}
