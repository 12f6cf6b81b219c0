package discreet

import (
	"bytes"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"strings"
	"testing"
	"testing/iotest"

	"lanternwick.org/wick/internal/core/claim"
)

var (
	diary  = claim.Link{Block: claim.Address{1}, Secret: claim.Secret{1}}
	drafts = claim.Link{Block: claim.Address{2}, Secret: claim.Secret{2}}
	expand = strings.NewReplacer("diary.wick", diary.Host(), "drafts.wick", drafts.Host()).Replace
	visit  = NewVisit("diary.wick", expand)
)

type script struct {
	net.Conn
	io.Reader
}

func (s script) Read(p []byte) (int, error) { return s.Reader.Read(p) }

func heard(r io.Reader) (string, error) {
	all, err := io.ReadAll(visit.FilterRequests(script{Reader: r}))
	return string(all), err
}

const get = "GET / HTTP/1.1\r\nHost: diary.wick\r\n\r\n"

// In these, * is the nickname as sent, and the link as heard.
var streams = []string{
	"GET / HTTP/1.1\r\nHost: www.*:8080\r\nOrigin: http://*\r\nReferer: http://*/a?b\r\n\r\nGET / HTTP/1.0\r\nHost: *\r\n\r\n",
	"PUT / HTTP/1.1\r\nHost: *\r\nContent-Length: 36\r\n\r\n" + get + "\r\nMOVE / HTTP/1.1\r\nDestination: http://*/b\r\n\r\n",
	"PUT / HTTP/1.1\r\ntransfer-encoding: chunked\r\n\r\n24;x\r\n" + get + "\r\n0\r\nSum: 1\r\n\r\nGET / HTTP/1.1\r\nHost: *\r\n\r\n",
	"GET / HTTP/1.1\r\nHost: *\r\nUpgrade: websocket\r\n\r\n\x81\x85\n" + get,
	"GET / HTTP/1.1\r\nUpgrade: websocket\r\n\r\nGET /refused HTTP/1.1\r\nHost: *\r\n\r\n",
	"PUT / HTTP/1.1\r\nIf: <http://*/a> (<urn:1>) <http://www.*:81/b>\r\nAlt-Used: *\r\nLink: <http://drafts.wick/>, <http://my-diary.wick/>\r\n\r\n",
	"GET / HTTP/1.1\r\nHost: *\r\nCookie: guess=diary.wick\r\nIf-None-Match: \"diary.wick\"\r\n\r\n",
	"GET / HTTP/1.1\r\nX-Return-To: http%3A%2F%2F*%2Fa%3Fnext%3Dhttp%253A%252F%252Fwww.*\r\nX-Then: %252F*\r\n\r\n",
	"GET http://www.*:81/a HTTP/1.1\r\nHost: *\r\n\r\nGET /?to=http://diary.wick/ HTTP/1.1\r\n\r\n",
	"SSH-2.0-OpenSSH\r\n" + get,
	"\x16\x03",
	"hello",
}

func TestStreamsNameTheLinkAndKeepEveryOtherByte(t *testing.T) {
	for _, stream := range streams {
		sent, want := strings.ReplaceAll(stream, "*", "diary.wick"), strings.ReplaceAll(stream, "*", diary.Host())
		for _, r := range []io.Reader{strings.NewReader(sent), iotest.OneByteReader(strings.NewReader(sent))} {
			if got, err := heard(r); got != want || err != nil {
				t.Errorf("got\n%q and %v, want\n%q", got, err, want)
			}
		}
	}
}

func TestWhatHasArrivedIsPassedOnInOnePiece(t *testing.T) {
	for _, sent := range []string{get, "PING", "PUT / HTTP/1.1\r\nContent-Length: 9\r\nExpect: 100-continue\r\n\r\n"} {
		program, ours := net.Pipe()
		go func() { _, _ = io.WriteString(program, sent) }()
		buffer := make([]byte, 4096)
		if n, err := visit.FilterRequests(ours).Read(buffer); string(buffer[:n]) != expand(sent) {
			t.Errorf("%q became %q, %v", sent, buffer[:n], err)
		}
	}
}

func TestANicknameKeepsItsMeaningWhileAVisitLasts(t *testing.T) {
	for _, later := range []string{"diary.wick", drafts.Host()} { // it is removed, or given to another site
		meaning := diary.Host()
		v := NewVisit("www.diary.wick", func(host string) string { return strings.ReplaceAll(host, "diary.wick", meaning) })
		meaning = later
		const sent = "PUT / HTTP/1.1\r\nHost: www.diary.wick\r\nOrigin: http://diary.wick\r\nIf: <http://diary.wick/a>\r\n\r\n"
		if got, err := io.ReadAll(v.FilterRequests(script{Reader: strings.NewReader(sent)})); string(got) != expand(sent) {
			t.Errorf("the site heard %q, %v", got, err)
		}
	}
}

func TestOtherSitesStayUnnamed(t *testing.T) {
	for _, other := range []string{"drafts.wick", drafts.Host()} {
		got, _ := heard(strings.NewReader("GET / HTTP/1.1\r\nreferer: http://" + other + "/a\r\nOrigin: http://" + other + "\r\nUpgrade: h2c\r\n\r\n"))
		if want := "GET / HTTP/1.1\r\nOrigin: http://" + drafts.Block.Host() + "\r\n\r\n"; got != want {
			t.Errorf("got %q, want %q", got, want)
		}
	}
}

func TestProtocolsThatCannotBeRewrittenFail(t *testing.T) {
	for name, want := range map[string]error{"Diary.wick": errCannotHide, diary.Host(): nil} {
		program, ours := net.Pipe()
		go func() { _ = tls.Client(program, &tls.Config{ServerName: name}).Handshake() }()
		if n, err := visit.FilterRequests(ours).Read(make([]byte, 4096)); !errors.Is(err, want) || (n == 0) != (want != nil) {
			t.Errorf("TLS to %s: %d bytes, %v", name, n, err)
		}
		ours.Close()
	}
	if got, err := heard(strings.NewReader("PRI * HTTP/2.0\r\n\r\nSM\r\n\r\ndiary.wick")); err == nil || strings.Contains(got, "diary") {
		t.Errorf("HTTP/2: %q, %v", got, err)
	}
}

func FuzzFilter(f *testing.F) {
	for _, stream := range streams {
		f.Add([]byte(stream))
	}
	f.Fuzz(func(t *testing.T, sent []byte) {
		got, _ := heard(bytes.NewReader(sent))
		if !bytes.Contains(sent, []byte(" HTTP/")) && !bytes.HasPrefix(sent, []byte(tlsHandshake)) && got != string(sent) {
			t.Errorf("%q became %q", sent, got)
		}
	})
}

func TestANicknameForOneAddressNamesNoOther(t *testing.T) {
	link := diary.Host()
	seventh := NewVisit("www.seventh.wick", strings.NewReplacer("seventh.wick", "7."+link).Replace)
	for field, want := range map[string]string{
		"Location: http://7.*/a":          "http://seventh.wick/a",
		"Location: http://www.7.*/":       "http://www.seventh.wick/",
		"Location: http://*/":             "http://*/",
		"Location: http://17.*/":          "http://17.*/",
		"Set-Cookie: a=1; Domain=*":       "a=1; Domain=seventh.wick",
		"Set-Cookie: a=1; Domain=www.7.*": "a=1; Domain=www.seventh.wick",
	} {
		name, value, _ := strings.Cut(strings.ReplaceAll(field, "*", link), ": ")
		if got, _ := seventh.Back(name, value); got != strings.ReplaceAll(want, "*", link) {
			t.Errorf("%s became %s", field, got)
		}
	}
}
