package message

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"testing/iotest"
)

func readerOf(in io.Reader, method string) *Reader {
	if method == "" {
		return Requests(bufio.NewReaderSize(in, 16))
	}
	return Answers(bufio.NewReaderSize(in, 16), func() string { return method })
}

type parsed struct {
	head       *Head
	wire, body []byte
}

// readOne reads a message, as an answer to a method if there is one.
func readOne(r *Reader, buffer []byte) (m parsed, err error) {
	for part := (Part{}); !part.Last; {
		if part, err = r.Next(buffer); err != nil {
			return m, err
		}
		if part.Head != nil {
			m.head = part.Head
		}
		m.wire, m.body = append(m.wire, part.Bytes()...), append(m.body, part.Content...)
	}
	return m, nil
}

var examples = []struct {
	method, text, body string
	edited             string
	err                error
}{
	{text: "GET /100%%20 HTTP/1.1\r\nhOst:a \r\n\r\n"},
	{text: "GET /a b HTTP/1.1\r\n\r\n"},
	{text: "\r\nget / HTTP/1.0\n\n"},
	{text: "PUT / HTTP/1.1\r\nContent-Length: 02\r\n\r\nab", body: "ab"},
	{text: "PUT / HTTP/1.1\r\nTransfer-Encoding: gzip, Chunked\r\n\r\n01 ;x=y\r\na\r\nA\r\n0123456789\r\n0\r\nSum: 1\r\n\r\n", body: "a0123456789"},
	{text: "GET / HTTP/1.1\r\nA: b\r\n Host: c\r\n\r\n", edited: "GET / HTTP/1.1\r\nA: b Host: c\r\n\r\n"},
	{text: "PUT / HTTP/1.1\r\nContent-Length: 1, 1\r\nContent-Length: 1\r\n\r\na", edited: "PUT / HTTP/1.1\r\nContent-Length: 1\r\n\r\na", body: "a"},
	{text: "PUT / HTTP/1.1\r\nContent-Length: 1\r\nTransfer-Encoding: chunked\r\n\r\n0\r\n\r\n", edited: "PUT / HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n0\r\n\r\n"},
	{text: "GET /\r\n", err: ErrNotHTTP},
	{text: "PRI * HTTP/2.0\r", err: ErrNotHTTP},
	{text: "\x16\x03", err: ErrNotHTTP},
	{text: "GET / HTTP/1.1\r\nA : b\r\n\r\n", err: ErrMalformed},
	{text: "GET / HTTP/1.1\r\n A: b\r\n\r\n", err: ErrMalformed},
	{text: "GET / HTTP/1.1\r\nA: b\rC: d\r\n\r\n", err: ErrMalformed},
	{text: "PUT / HTTP/1.1\r\nContent-Length: 1\r\nContent-Length: 2\r\n\r\n", err: ErrMalformed},
	{text: "PUT / HTTP/1.1\r\nContent-Length: +1\r\n\r\n", err: ErrMalformed},
	{text: "PUT / HTTP/1.1\r\nTransfer-Encoding: gzip\r\n\r\n", err: ErrMalformed},
	{text: "PUT / HTTP/1.0\r\nTransfer-Encoding: chunked\r\n\r\n", err: ErrMalformed},
	{text: "PUT / HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n1\na\r\n", err: ErrMalformed},
	{text: "PUT / HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n1\r\nab\r\n", err: ErrMalformed},
	{text: "PUT / HTTP/1.1\r\nContent-Length: 2\r\n\r\na", err: io.ErrUnexpectedEOF},
	{text: "GET / HTTP/1.1\r\n" + strings.Repeat("a:\r\n", 2*maxFields), err: ErrTooLong},
	{text: "GET /" + strings.Repeat("a", maxRequestHead), err: ErrTooLong},
	{text: "\r\n", err: io.EOF},

	{method: "GET", text: "HTTP/1.0 200\nA : b\n c\nno field\n\nall", body: "all"},
	{method: "GET", text: "HTTP/1.1 200 OK\r\nTransfer-Encoding: gzip\r\n\r\nall", body: "all"},
	{method: "GET", text: "HTTP/1.1 200 OK\r\nTransfer-Encoding: identity\r\nContent-Length: 1\r\n\r\na", body: "a"},
	{method: "GET", text: "HTTP/1.1 103 Early Hints\r\nContent-Length: 1\r\n\r\n"},
	{method: "GET", text: "HTTP/1.1 304 Same\r\nContent-Length: 1\r\n\r\n"},
	{method: "HEAD", text: "HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n"},
	{method: "CONNECT", text: "HTTP/1.1 200 OK\r\nContent-Length: 1\r\n\r\n"},
	{method: "GET", text: "HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked, gzip\r\n\r\n", err: ErrMalformed},
	{method: "GET", text: "HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n0\r\n", err: io.ErrUnexpectedEOF},
	{method: "GET", text: "SSH", err: ErrNotHTTP},
	{method: "GET", text: "HTTP/1.1 fine\r\n", err: ErrNotHTTP},
}

func TestMessagesKeepTheirBytes(t *testing.T) {
	for _, e := range examples {
		r := readerOf(iotest.OneByteReader(strings.NewReader(e.text)), e.method)
		m, err := readOne(r, nil)
		if e.edited == "" {
			e.edited = e.text
		}
		if !errors.Is(err, e.err) || err == nil && (string(m.wire) != e.edited || string(m.body) != e.body) {
			t.Errorf("%.90q gave %.90q with the body %q: %v", e.text, m.wire, m.body, err)
		}
	}
}

func TestOnlyWhatIsEditedChanges(t *testing.T) {
	f := Filter{Reader: readerOf(strings.NewReader("GET /a HTTP/1.1\nkept:1\nchanged:2\ngone:3\nlist: a,b\n\nraw\x00"), ""), Edit: func(p *Part) error {
		p.Head.Target = "/b"
		p.Head.Set("Kept", "1")
		p.Head.Set("Changed", "two\r\nlines")
		p.Head.Del("Gone")
		p.Head.DelTokens("List", func(token string) bool { return token == "a" })
		return ErrPassRest
	}}
	const want = "GET /b HTTP/1.1\r\nkept:1\nChanged: two  lines\r\nList: b\r\n\nraw\x00"
	if got, err := io.ReadAll(&f); string(got) != want || err != nil {
		t.Errorf("got %q: %v", got, err)
	}
}

func addExamples(f *testing.F) {
	for _, e := range examples {
		if len(e.text) < 1000 {
			f.Add(e.text+e.text, e.method)
		}
	}
}

// How the bytes arrive changes nothing, and what comes out is read in the same way again.
func FuzzParser(f *testing.F) {
	addExamples(f)
	f.Fuzz(func(t *testing.T, text, method string) {
		pass := func(in io.Reader) (out, parts string, err error) {
			filter := &Filter{Reader: readerOf(in, method)}
			filter.Edit = func(p *Part) error {
				parts += string(p.Content)
				if p.Head != nil {
					parts += fmt.Sprint(p.Head.Start, p.Head.Length, p.Head.Header())
				}
				return nil
			}
			all, err := io.ReadAll(filter)
			return string(all), parts, err
		}
		out, parts, err := pass(strings.NewReader(text))
		if slowOut, slowParts, slowErr := pass(iotest.OneByteReader(strings.NewReader(text))); slowOut != out || slowParts != parts || (slowErr == nil) != (err == nil) {
			t.Fatalf("at once %q, %v; byte by byte %q, %v", out, err, slowOut, slowErr)
		}
		if again, againParts, _ := pass(strings.NewReader(out)); again != out || againParts != parts {
			t.Fatalf("%q became %q, and then %q", text, out, again)
		}
		if isRequest, decided := Sniff([]byte(text)); method == "" && (out != "" && !isRequest || decided && !isRequest && err == nil) {
			t.Fatalf("Sniff says %v, but the parser gave %q: %v", isRequest, out, err)
		}
	})
}

// What we pass on, net/http refuses or divides as we do.
func FuzzAgainstNetHTTP(f *testing.F) {
	addExamples(f)
	f.Fuzz(func(t *testing.T, text, method string) {
		ours, err := readOne(readerOf(strings.NewReader(text), method), make([]byte, 7))
		// net/http leaves a tunnel to its transport, knows no chunks in HTTP/1.0, and takes the blanks before a colon for part of the name.
		if err != nil || method == http.MethodConnect || method != "" && (ours.head.Minor == 0 || strings.Contains(text, " :")) {
			return
		}
		const next = "NEXT"
		in := bufio.NewReader(io.MultiReader(bytes.NewReader(ours.wire), strings.NewReader(next)))
		var body io.Reader
		var start Start
		if method == "" {
			r, err := http.ReadRequest(in)
			if err != nil {
				return
			}
			body, start = r.Body, Start{Method: r.Method, Target: r.RequestURI, Minor: r.ProtoMinor}
		} else {
			r, err := http.ReadResponse(in, &http.Request{Method: method})
			if err != nil {
				return
			}
			defer r.Body.Close()
			body, start = r.Body, Start{Status: r.StatusCode, Minor: r.ProtoMinor}
		}
		theirs, err := io.ReadAll(body)
		rest, _ := io.ReadAll(in)
		if ours.head.Length == ToTheEnd {
			theirs, rest = bytes.TrimSuffix(theirs, []byte(next)), []byte(next)
		}
		if err == nil && (start != ours.head.Start || !bytes.Equal(theirs, ours.body) || string(rest) != next) {
			t.Fatalf("%q: we read %v and %q, net/http %v and %q before %q", ours.wire, ours.head.Start, ours.body, start, theirs, rest)
		}
	})
}
