package daemon

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/harness/long"
	"lanternwick.org/wick/internal/member/home"
	"lanternwick.org/wick/internal/stream/relay"
)

const (
	conversationSeeds = 40
	visitorsCookie    = "visitor=1"
	// These stand in a generated head for the name by which the client knows the site, and for a secret link.
	siteMark, linkMark = "{site}", "{link}"
)

var quotedLink = claim.BlockKey{9}.MainLink(testNetwork)

// A dialogue is what a client and a program say in turn.
type dialogue struct {
	seed       uint64
	web        bool // the program reads requests, and not a known number of bytes
	says, gets []string
	ahead      bool // the client says all before it has had an answer
	halfCloses bool // behind its last words
	cut        bool // the program resets behind its own
}

// A manner limits conversations to those that a way carries, and says how it may change them.
type manner struct {
	oneRequest bool // and both messages are written anew
	tells      bool // requests are written anew, and one with a body is the last
	raw        bool // nothing is edited
	unsaid     bool // the router must find out what the program speaks
}

func oneOf[T any](r *rand.Rand, choices ...T) T { return choices[r.IntN(len(choices))] }

func someText(r *rand.Rand, quoting bool) (text string) {
	pieces := []string{"a note", "\r\n", "\n", "\x00", "0\r\n\r\n", emptyReply, bulk[:r.IntN(40_000)], "Host: diary.wick\r\nReferer: http://" + quotedLink.Host() + "/\r\n"}
	if quoting {
		pieces = append(pieces, "GET /books HTTP/1.1\r\n", "POST /a HTTP/1.1\r\nContent-Length: 99\r\n\r\n", "GET /a\n", "Wick-Reader: eve\r\n")
	}
	for range 1 + r.IntN(4) {
		text += oneOf(r, pieces...)
	}
	return text
}

func withFraming(r *rand.Rand, body string, chunked bool) string {
	if !chunked {
		return sized(body) + "\r\n" + body
	}
	text := inChunks + "\r\n"
	for piece := range slices.Chunk([]byte(body), 1+len(body)/(1+r.IntN(4))) {
		text += chunk(string(piece))
	}
	return text + "0\r\n\r\n"
}

func someExchange(r *rand.Rand, m manner) (request, answer string) {
	method := oneOf(r, "GET", "GET", "POST", "PUT", "PROPFIND")
	request = method + " " + oneOf(r, "/", "/a%20b?c=%", "/login?next=http%3A%2F%2F"+linkMark+"%2F", "/"+linkMark, "/"+strings.Repeat("long", 30),
		"/wiki/server-configuration/vote?up", "/api/server-status/events", "/files/phpinfo.php.txt", "/console") +
		" HTTP/1.1\r\n" + oneOf(r, "Host: ", "host:") + siteMark + "\r\nCookie: " + visitorsCookie + "\r\n" +
		oneOf(r, "", "Note: a\r\n b\r\n", "note:  GET / HTTP/1.1 \n", "Note: "+linkMark+"\r\n")
	if chunked := r.IntN(2) == 0; method == "GET" {
		request += "\r\n"
	} else {
		request += withFraming(r, someText(r, true), chunked)
	}
	return request, oneOf(r, "HTTP/1.1 200 OK\r\n", "HTTP/1.1 404 Not Found\r\nnote:a\r\n") + withFraming(r, someText(r, true), r.IntN(2) == 0)
}

func newDialogue(seed uint64, m manner) *dialogue {
	r := rand.New(rand.NewPCG(seed, 0))
	c := &dialogue{seed: seed, web: m.oneRequest || m.tells || seed%2 == 0, ahead: r.IntN(2) == 0, halfCloses: r.IntN(2) == 0}
	for turns := 1 + r.IntN(4); len(c.says) < turns && (len(c.says) == 0 || !m.oneRequest); {
		says, gets := someText(r, true), "+"+someText(r, true)
		if c.web {
			says, gets = someExchange(r, m)
		}
		c.says, c.gets = append(c.says, says), append(c.gets, gets)
		if m.tells && !strings.HasPrefix(says, "GET ") {
			c.gets[len(c.gets)-1] = strings.Replace(gets, "\r\n", "\r\nConnection: close\r\n", 1) // or the holder would add that
			break
		}
	}
	if !c.web {
		opening := oneOf(r, []string{"PING", "\n"}, []string{"GET key", "\r\n"}, []string{"\x16", "\x00"}, []string{"Notes on HTTP/1.1\n", "and more\n\n\x00\n"},
			[]string{"PUT /a HTTP/1.1\r\nA: b\r\n c\r\n", "Content-Length: 2\r\nContent-Length: 2\r\n\r\nok\x00\n"}, []string{"GET / HTTP/1.1\r\nX(a): b\r\n\r\n", "\x00\n"})
		c.says, c.gets = append(opening, c.says...), append([]string{"+", "+"}, c.gets...)
	}
	return c
}

func (c *dialogue) naming(site, link string) *dialogue {
	named := *c
	named.says = nil
	for _, text := range c.says {
		named.says = append(named.says, strings.NewReplacer(siteMark, site, linkMark, link).Replace(text))
	}
	return &named
}

// sayInPieces cuts most often near the start, where a head is.
func sayInPieces(r *rand.Rand, to io.Writer, text string) {
	for cuts := r.IntN(5); cuts > 0 && len(text) > 1; cuts-- {
		n := 1 + r.IntN(min(len(text)-1, oneOf(r, 10, 100, 10_000)))
		_, _ = io.WriteString(to, text[:n])
		text = text[n:]
		time.Sleep(time.Millisecond)
	}
	_, _ = io.WriteString(to, text)
}

const readerField = "Unguessed-Wick-Reader"

// A transcript is what one end has heard.
type transcript struct {
	bytes.Buffer
	meaning string
	unnamed int // requests without the reader's header
}

func (c *dialogue) asProgram(conn net.Conn, from io.Reader) *transcript {
	heard, r := new(transcript), rand.New(rand.NewPCG(c.seed, 1))
	in := bufio.NewReader(io.TeeReader(from, heard))
	for i, says := range c.says {
		if !c.web {
			_, _ = in.Discard(len(says))
		} else if request, err := http.ReadRequest(in); err == nil {
			heard.meaning += fmt.Sprintln(request.Method, request.RequestURI, request.Header["Cookie"], request.Header["Note"], drain(request.Body))
			heard.unnamed += 1 - len(request.Header[readerField])
		}
		sayInPieces(r, conn, c.gets[i])
	}
	if c.cut {
		relay.Break(conn)
	}
	heard.meaning += drain(in)
	return heard
}

func (c *dialogue) asClient(conn net.Conn, origin string) *transcript {
	defer conn.Close()
	_ = conn.SetDeadline(time.Now().Add(playWait))
	heard, answered := new(transcript), make(chan struct{}, len(c.gets))
	go func() {
		r := rand.New(rand.NewPCG(c.seed, 2))
		for i, says := range c.says {
			if i > 0 && !c.ahead {
				<-answered
			}
			sayInPieces(r, conn, strings.Replace(says, " ", " "+origin, 1))
		}
		if c.halfCloses {
			_ = relay.CloseWrite(conn)
		}
	}()
	e := end{in: bufio.NewReader(io.TeeReader(conn, heard))}
	for _, gets := range c.gets {
		if c.web {
			heard.meaning += e.answer() + "\n"
		} else {
			_, _ = e.in.Discard(len(gets))
		}
		answered <- struct{}{}
	}
	if !c.halfCloses {
		_ = relay.CloseWrite(conn)
	}
	heard.meaning += drain(e.in)
	return heard
}

// A stage is a program that holds one conversation at a time.
type stage struct {
	target string
	next   atomic.Pointer[dialogue]
	web    atomic.Bool // it answers the router as a web server would
	heard  chan *transcript
}

func newStage(t *testing.T) *stage {
	s := &stage{heard: make(chan *transcript, 1)}
	s.target = programAt(t, func(conn net.Conn) {
		_ = conn.SetDeadline(time.Now().Add(playWait))
		in := bufio.NewReader(conn)
		_, _ = in.Peek(1)
		first, _ := in.Peek(in.Buffered())
		// The router too connects, and what it says in its own name begins as no conversation does.
		if c := s.next.Load(); c != nil && len(first) > 0 && strings.HasPrefix(strings.Join(c.says, ""), string(first[:min(len(first), 2)])) && s.next.CompareAndSwap(c, nil) {
			s.heard <- c.asProgram(conn, in)
			return
		} else if bytes.Contains(first, []byte(visitorsCookie)) {
			t.Errorf("the router has asked in a visitor's name: %q", first)
		} else if s.web.Load() {
			_, _ = io.WriteString(conn, "HTTP/1.0 404 Not Found\r\n\r\n")
		}
	})
	return s
}

// play returns what the client and the program have heard.
func (s *stage) play(t *testing.T, c *dialogue, conn net.Conn, origin string) [2]*transcript {
	s.web.Store(c.web)
	s.next.Store(c)
	client := c.asClient(conn, origin)
	select {
	case program := <-s.heard:
		return [2]*transcript{client, program}
	case <-time.After(playWait):
		t.Fatalf("seed %d: the program heard nothing, and the client %s", c.seed, client.meaning)
		return [2]*transcript{}
	}
}

// compare allows only the edits that docs/protocol/web.md lists.
func (s *stage) compare(t *testing.T, m manner, enter way, typed string, link claim.Link, port uint16) {
	for seed := range uint64(conversationSeeds) {
		c := newDialogue(seed, m)
		told := c.naming(link.Block.Host(), quotedLink.Block.Host())
		sent := c.naming(typed, quotedLink.Host())
		if m.raw {
			sent = c.naming(link.Host(), quotedLink.Host())
			told = sent
		}
		direct := s.play(t, told, dialTCP(t, s.target), "")
		conn, origin := enter(t, typed, port)
		for i, got := range s.play(t, sent, conn, origin) {
			who, want := []string{"client", "program"}[i], direct[i]
			rewritten := m.oneRequest || m.tells && who == "program"
			if got.meaning != want.meaning || !rewritten && got.String() != want.String() || m.tells && got.unnamed != 0 {
				t.Fatalf("seed %d: of %.150q\nthe %s heard\n%s\n%.600q\nand directly\n%s\n%.600q", seed, c.says, who, got.meaning, got, want.meaning, want)
			}
		}
	}
}

// cutShort plays answers whose end only the connection's can show.
func (s *stage) cutShort(t *testing.T, m manner, enter way, typed string, link claim.Link, port uint16) {
	for seed := range uint64(conversationSeeds / 4) {
		r := rand.New(rand.NewPCG(seed, 3))
		request, _ := someExchange(r, m)
		c := &dialogue{seed: seed, web: true, cut: true, halfCloses: r.IntN(2) == 0, says: []string{request}, gets: []string{"HTTP/1.1 200 OK\r\n\r\n" + someText(r, true)}}
		conn, origin := enter(t, typed, port)
		if got, _, _ := strings.Cut(s.play(t, c.naming(link.Host(), quotedLink.Host()), conn, origin)[0].meaning, "\n"); strings.HasPrefix(got, "200") && strings.HasSuffix(got, "an end") {
			t.Errorf("seed %d: of an answer that was cut, the client heard %s", seed, got)
		}
	}
}

func TestGeneratedConversationsArriveAsOverADirectConnection(t *testing.T) {
	long.Test(t)
	playConversations(t, waysIn)
}

var diary = claim.BlockKey{1}.MainLink(testNetwork)

func playConversations(t *testing.T, waysIn func(*router) map[string]way) {
	const plainly, nicknamed, withHeader, raw, rawNicknamed = "plainly", "under a nickname", "with the reader's header", "raw", "raw under a nickname"
	const unsaid, unsaidNicknamed = "unsaid", "unsaid under a nickname"
	link := diary
	owner, reader := pair(t, Options{})
	var services []home.Service
	var runs []func()
	for name, enter := range waysIn(reader) {
		for _, how := range []string{plainly, nicknamed, withHeader, raw, rawNicknamed, unsaid, unsaidNicknamed} {
			typed, m := link.Host(), manner{oneRequest: name == "the HTTP proxy", tells: how == withHeader, raw: strings.HasPrefix(how, raw), unsaid: strings.HasPrefix(how, unsaid)}
			if strings.HasSuffix(how, nicknamed) {
				typed = "diary.wick"
			} else if name == "the interface" { // which must look the name up
				typed = link.ShortHost()
			}
			if typed != link.Host() && name == "a forward" || m.raw && m.oneRequest { // a forward's client names no site
				continue
			}
			s := newStage(t)
			service := home.Service{Port: uint16(len(services) + 1000), Target: s.target, HTTP: !m.raw && !m.unsaid, Raw: m.raw}
			if m.tells {
				service.TellReader, service.ReaderField = home.ByHeader, readerField
			}
			services, runs = append(services, service), append(runs, func() {
				t.Run(name+"/"+how, func(t *testing.T) {
					s.compare(t, m, enter, typed, link, service.Port)
					s.cutShort(t, m, enter, typed, link, service.Port)
				})
			})
		}
	}
	owner.hold(0, services...)
	check(t, owner.change(func(state *home.State) { state.Blocks[0].Links.Main = home.Link{Link: link} }))
	check(t, reader.change(func(state *home.State) { state.Nicknames = []home.Nickname{{Name: "diary", Host: link.Host()}} }))
	var all sync.WaitGroup // they mostly wait, so all run at once
	for _, run := range runs {
		all.Go(run)
	}
	all.Wait()
}

func TestAPortOfUnknownProtocolChangesNoByteAndGetsNoSecret(t *testing.T) {
	long.Test(t)
	owner, reader := pair(t, Options{})
	host := owner.hold(0, home.Service{Port: 7, Target: programAt(t, func(conn net.Conn) {
		in := bufio.NewReader(conn)
		if first, _ := in.Peek(len("HEAD")); string(first) == "HEAD" { // silence would end the same way, but later
			return
		}
		if got, _ := io.ReadAll(in); bytes.Contains(got, []byte("diary")) || bytes.Contains(got, []byte(quotedLink.Host())) {
			t.Errorf("the program got %q", got)
		} else {
			_, _ = conn.Write(got)
		}
	})})
	check(t, reader.change(func(state *home.State) { state.Nicknames = []home.Nickname{{Name: "diary", Host: host}} }))
	for _, name := range []string{"SOCKS", "CONNECT", "the control socket"} {
		for field, passes := range map[string]bool{"Host: a": true, "Host: diary.wick": false, "Referer: http://a.wick/": false, "Note: " + quotedLink.Host(): false, "Upgrade: TLS/1.0": false} {
			conn, _ := waysIn(reader)[name](t, "diary.wick", 7)
			saved := "GET / HTTP/1.1\r\n" + field + "\r\n\r\n"
			_ = conn.SetDeadline(time.Now().Add(playWait))
			_, _ = io.WriteString(conn, saved)
			_ = relay.CloseWrite(conn)
			if got, err := io.ReadAll(conn); passes != (string(got) == saved) || !passes && len(got) > 0 {
				t.Errorf("by %s, %q came back as %q and %v", name, saved, got, err)
			}
			conn.Close()
		}
	}
	if !owner.status().Blocks[0].Services[0].ResetsWeb {
		t.Error("the member is not told")
	}
}
