package session

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"regexp"
	"slices"
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/claim"
)

func webAnswer(date string, seed byte) []byte {
	body := make([]byte, 300<<10)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(body)
	return append([]byte("HTTP/1.1 200 OK\r\nETag: 7\r\nDate: "+date+"\r\n\r\n"), body...)
}

var date, version = regexp.MustCompile(`Date: [\d:]*`), regexp.MustCompile(`Last-Modified: \d`)

func compareAnswers(a, b []byte) Likeness {
	switch a, b = date.ReplaceAll(a, nil), date.ReplaceAll(b, nil); {
	case bytes.Equal(a, b):
		return Same
	case bytes.Equal(version.ReplaceAll(a, nil), version.ReplaceAll(b, nil)):
		return Alike
	}
	return Different
}

// cutOff is a fetch whose holder is lost after sending a part of its answer.
type cutOff struct {
	*rig
	stream  *Stream
	client  side
	servers []side // by r.accepted
	back    func()
}

func newCutOff(request string, first, other []byte, sent int) *cutOff {
	c := &cutOff{rig: newRig(), servers: []side{{out: first[sent:]}, {out: other}}}
	c.stream = c.reader.Dial(claim.Link{}, Service{}, []byte(request[:5]))
	c.client.out = []byte(request[5:])
	c.step(4)
	for part := first[:sent]; len(part) > 0; c.run(1, 0) {
		n, _ := c.accepted[0].Write(part)
		part = part[n:]
	}
	c.run(second, 0)
	c.back = c.otherHolder()
	c.breakPaths()
	return c
}

// run lets the reader work, and so many of the holders that have its request.
func (c *cutOff) run(steps, holders int) {
	for range steps {
		c.client.work(c.stream)
		for i, s := range c.accepted[:min(holders, len(c.accepted))] {
			c.servers[i].work(s)
		}
		c.step(1)
	}
}

func TestAnotherHolderFinishesTheSameAnswer(t *testing.T) {
	first, other := webAnswer("10:00:00", 1), webAnswer("10:00:07", 1)
	for _, sent := range []int{0, 10, 100, 5000, 200 << 10, len(first)} {
		c := newCutOff("GET /", first, other, sent)
		c.run(8*second, 2)
		if want := slices.Concat(first[:sent], other[sent:]); !errors.Is(c.client.err, io.EOF) || !bytes.Equal(c.client.in, want) {
			t.Errorf("cut off after %d bytes: 8 s later the reader has %d, and %v", sent, len(c.client.in), c.client.err)
		}
		c.stream.Close()
		c.step(second)
		if c.reader.Len()+c.reader.buffered != 0 {
			t.Errorf("cut off after %d bytes: streams or bytes are left over", sent)
		}
	}
}

func TestARepeatableRequestIsResetIfTheOtherAnswerDiffers(t *testing.T) {
	const sent = 5000
	first := webAnswer("10:00:00", 1)
	changed := func(at int) []byte {
		other := bytes.Clone(first)
		other[at]++
		return other
	}
	for name, other := range map[string][]byte{
		"another header": changed(23), "another body": changed(100), "another last byte": changed(sent - 1), "a shorter answer": first[:sent-1],
	} {
		c := newCutOff("GET /", first, other, sent)
		c.run(10*second, 2)
		if !bytes.Equal(c.client.in, first[:sent]) || !errors.Is(c.client.err, ErrReset) || len(c.accepted) != 2 {
			t.Errorf("%s: the reader got %d bytes and %v, and %d holders its request", name, len(c.client.in), c.client.err, len(c.accepted))
		}
	}
}

func TestAHolderThatWasOnlyChangingPathsKeepsItsStream(t *testing.T) {
	first := webAnswer("10:00:00", 1)
	c := newCutOff("GET /", first, webAnswer("10:00:00", 2), 5000)
	c.run(7*second, 2)
	c.back()
	if c.run(5*second, 2); !errors.Is(c.client.err, io.EOF) || !bytes.Equal(c.client.in, first) {
		t.Errorf("the reader has %d bytes and %v", len(c.client.in), c.client.err)
	}
}

func TestASecondOutageDoesNotMakeTheOtherHolderServeARequestAgain(t *testing.T) {
	c := newCutOff("GET /", webAnswer("10:00:00", 1), webAnswer("10:00:00", 2), 5000)
	c.servers[0].out = nil
	c.run(5*second, 0)
	_, _ = c.accepted[1].Read(make([]byte, 5))
	_, _ = c.accepted[1].Write([]byte("HTTP"))
	c.run(second, 0)
	other, itsKey := c.server, c.holder
	c.back()
	c.run(4*second, 0)
	c.server, c.holder = other, itsKey
	c.breakPaths()
	if c.run(20*second, 0); len(c.accepted) != 2 || c.client.err != nil {
		t.Errorf("%d holders took the request, and the reader has %v", len(c.accepted), c.client.err)
	}
	c.finishesAtItsOwnHolder(t, webAnswer("10:00:00", 1), 5000)
}

func TestARequestWaitsForItsOwnHolderIfTheOtherAnswerNeverCatchesUp(t *testing.T) {
	first := webAnswer("10:00:00", 1)
	c := newCutOff("GET /", first, nil, 5000)
	c.run(second, 0)
	_, _ = c.accepted[1].Write(first[:100])
	c.run(60*second, 0)
	c.finishesAtItsOwnHolder(t, first, 5000)
}

func (c *cutOff) finishesAtItsOwnHolder(t *testing.T, answer []byte, sent int) {
	t.Helper()
	c.back()
	c.servers[0].out = answer[sent:]
	if c.run(15*second, 1); !errors.Is(c.client.err, io.EOF) || !bytes.Equal(c.client.in, answer) {
		t.Errorf("with its holder back, the reader has %d bytes and %v", len(c.client.in), c.client.err)
	}
}

func TestAnyOtherStreamWaitsForItsOwnHolder(t *testing.T) {
	const sent = 5000
	first := webAnswer("10:00:00", 1)
	c := newCutOff("GET / POST", first, first, sent)
	c.run(100*second, 2)
	if len(c.client.in) != sent || c.client.err != nil || len(c.accepted) != 1 {
		t.Errorf("the reader got %d bytes and %v, and %d holders its request", len(c.client.in), c.client.err, len(c.accepted))
	}
	c.back()
	c.run(15*second, 2)
	if !errors.Is(c.client.err, io.EOF) || !bytes.Equal(c.client.in, first) {
		t.Errorf("with its holder back, the reader has %d bytes and %v", len(c.client.in), c.client.err)
	}
}

func TestARepeatableRequestThatWasNotEarlyMovesToo(t *testing.T) {
	r, answer := newRig(), webAnswer("10:00:00", 1)
	stream, request := r.reader.Dial(claim.Link{}, Service{}, nil), []byte("GET / with a cookie")
	_, _ = stream.Write(request)
	stream.Repeatable(request)
	r.step(5)
	_, _ = r.accepted[0].Write(answer[:5000])
	r.step(5)
	r.otherHolder()
	r.breakPaths()
	r.step(second)
	client, server := side{}, side{out: answer}
	for range 3 * second {
		client.work(stream)
		server.work(r.accepted[1])
		r.step(1)
	}
	if !bytes.Equal(client.in, answer) || !bytes.Equal(server.in, request) || r.accepted[1].EarlyStamp() != 0 {
		t.Errorf("the reader has %d bytes and %v, and the second holder got %q", len(client.in), client.err, server.in)
	}
}

// A holder answers "elsewhere" to a late hello too, and a herald may have no other holder to offer.
func TestAHolderNeverStandsInForItself(t *testing.T) {
	answer := webAnswer("10:00:00", 1)
	for name, ackLost := range map[string]bool{"established": false, "its ack was lost": true} {
		r := newRig()
		stream := r.reader.Dial(claim.Link{}, Service{}, []byte("GET /"))
		for !stream.Established() {
			r.loop.Advance(r.loop.Now() + time.Millisecond)
			if r.loop.Run(); !stream.Established() {
				r.step(1)
			}
		}
		if !ackLost {
			r.step(2)
		}
		if r.accepted[0].Established() == ackLost {
			t.Fatalf("%s: the holder is not in that state", name)
		}
		stream.dialer.misled = 2
		r.blocked = func(p *path) bool {
			return slices.ContainsFunc(stream.attachments, func(a *attachment) bool { return a.way == p })
		}
		r.step(8 * second)
		if stream.dialer.repeat.standIn == nil {
			t.Fatalf("%s: no stand-in was tried", name)
		}
		r.blocked = nil
		client, server := side{}, side{out: answer}
		for range 20 * second {
			client.work(stream)
			server.work(r.accepted[0])
			r.step(1)
		}
		if len(r.accepted) != 1 || !errors.Is(client.err, io.EOF) || !bytes.Equal(client.in, answer) || stream.Attempts() != len(r.hellos) {
			t.Errorf("%s: served %d times; the reader has %d bytes and %v, and counts %d of its %d hellos",
				name, len(r.accepted), len(client.in), client.err, stream.Attempts(), len(r.hellos))
		}
	}
}

// The other holder's whole answer arrives and differs; then the reader's own holder is back, and falls silent again.
func TestAStandInThatFinishedIsNotServedAgain(t *testing.T) {
	for i, size := range []int{100, 4000, 6000, 300 << 10, 100, 300 << 10} {
		c := newCutOff("GET /", webAnswer("10:00:00", 1), bytes.Repeat([]byte("x"), size), 5000)
		c.servers[0].out = nil
		c.servers = append(c.servers, side{})
		for range 5 * second {
			c.run(1, 0)
			if len(c.accepted) > 1 {
				c.servers[1].work(c.accepted[1])
			}
		}
		before := len(c.accepted)
		c.accepted[1].Close()
		other, itsKey := c.server, c.holder
		c.back()
		c.run(4*second, 0)
		for range i / 4 * 50 { // the last two outlast the holder's memory
			_, _ = c.accepted[0].Write([]byte("slow"))
			c.run(4*second, 0)
		}
		c.server, c.holder = other, itsKey
		c.breakPaths()
		if c.run(20*second, 0); len(c.accepted) != 2 {
			t.Errorf("answer of %d bytes: served %d times after one outage, %d after two (reader: %v)", size, before, len(c.accepted), c.client.err)
		}
	}
}

// The same file may have another date at each holder, and so may another version of it.
func TestAnAnswerThatIsOnlyAlikeIsNeverJoinedAndOutlastsAPause(t *testing.T) {
	first, other := webAnswer("10:00:00\r\nLast-Modified: 1", 1), webAnswer("10:00:07\r\nLast-Modified: 2", 1)
	for pause, want := range map[int]error{20: io.EOF, 28: ErrReset} {
		c := newCutOff("GET /", first, other, 5000)
		c.run(pause*second, 2)
		c.back()
		c.run(5*second, 2)
		if !errors.Is(c.client.err, want) || !bytes.HasPrefix(first, c.client.in) || (len(c.client.in) == len(first)) != (want == io.EOF) { //nolint:errorlint // want is not wrapped
			t.Errorf("after a pause of %d s the reader has %d bytes and %v", pause, len(c.client.in), c.client.err)
		}
	}
}

func TestADifferenceThatShowsLateDoesNotPutOffTheReset(t *testing.T) {
	other := webAnswer("10:00:00", 2)
	c := newCutOff("GET /", webAnswer("10:00:00", 1), other, 5000)
	c.run(second, 0)
	for i := range 6 {
		_, _ = c.accepted[1].Write(other[i*1000:][:1000])
		c.run(second, 0)
	}
	if c.run(7*second/2, 0); !errors.Is(c.client.err, ErrReset) {
		t.Errorf("the reader has %v", c.client.err)
	}
}

// The stand-in's flow breaks just behind the bytes that let it take over, so it hands over a hello that has no answer yet.
func TestAHelloThatIsTakenOverCountsAsATry(t *testing.T) {
	answer := webAnswer("10:00:00", 1)
	c := newCutOff("GET /", answer, nil, 1000)
	c.run(second, 0)
	send := c.reader.Send
	c.reader.Send = func(link claim.Link, try Try, seal func(Note) []byte) Way {
		if try.Retry < 0 {
			t.Fatalf("a hello is retry %d, for which a reader has no plan", try.Retry)
		}
		return send(link, try, seal)
	}
	_, _ = c.accepted[1].Write(answer[:2000])
	c.loop.Run()
	for _, p := range c.paths {
		if p.far != nil {
			p.far.Pass(p.near)
		}
	}
	c.breakPaths()
	other, itsKey := c.server, c.holder
	c.back()
	c.run(2*second, 0)
	c.server, c.holder, c.servers[1].out = other, itsKey, answer[2000:]
	c.servers[0].out = nil
	for range 5 * second {
		c.servers[1].work(c.accepted[1])
		c.run(1, 0)
	}
	if !errors.Is(c.client.err, io.EOF) || !bytes.Equal(c.client.in, answer) {
		t.Errorf("the reader has %d bytes and %v", len(c.client.in), c.client.err)
	}
}

func TestAnOverloadRefusesNoStandIn(t *testing.T) {
	answer := webAnswer("10:00:00", 1)
	c := newCutOff("GET /", answer, answer, 5000)
	repeat := c.stream.dialer.repeat
	for repeat.standIn == nil {
		c.run(1, 0)
	}
	// Its hello is answered late, when it has lost its place to a crowd.
	c.blocked = func(*path) bool { return true }
	for range 4 * second {
		for range 10 {
			c.reader.Dial(claim.Link{}, Service{Kind: Ping}, nil)
		}
		c.run(1, 0)
	}
	c.blocked = nil
	if c.run(8*second, 2); !errors.Is(c.client.err, io.EOF) || !bytes.Equal(c.client.in, answer) {
		t.Errorf("the reader has %d bytes and %v", len(c.client.in), c.client.err)
	}
}

func TestAStreamThatStillTricklesIsNotResetForAnotherHoldersAnswer(t *testing.T) {
	r, first := newRig(), webAnswer("10:00:00", 1)
	c := &cutOff{rig: r, stream: r.reader.Dial(claim.Link{}, Service{}, []byte("GET /")), servers: []side{{out: first}, {out: webAnswer("10:00:00", 2)}}}
	c.step(4)
	queued, trickle := c.paths[0], make([]byte, 32)
	c.run(1, 1)
	queued.stalled = true
	c.otherHolder()
	for range 50 {
		queued.near.Pass(queued.far)
		queued.near.Write(trickle[:queued.far.Read(trickle)])
		c.run(second, 2)
	}
	queued.stalled = false
	if c.run(5*second, 2); !errors.Is(c.client.err, io.EOF) || !bytes.Equal(c.client.in, first) || len(c.accepted) != 1 {
		t.Errorf("the reader has %d bytes and %v, and %d holders its request", len(c.client.in), c.client.err, len(c.accepted))
	}
}

func TestAHolderThatRestartsDoesNotEndAStreamThatIsMoving(t *testing.T) {
	const sent = 5000
	answer := webAnswer("10:00:00", 1)
	c := newCutOff("GET /", answer, answer, sent)
	c.run(4*second, 0)
	if len(c.accepted) != 2 {
		t.Fatalf("%d holders have the request", len(c.accepted))
	}
	c.back()
	c.server = c.manager(0)
	c.reader.RetryAll()
	before := len(c.hellos)
	if c.run(3*second, 0); len(c.hellos) == before {
		t.Fatal("the holder that has restarted was not asked")
	}
	if c.run(4*second, 2); !errors.Is(c.client.err, io.EOF) || !bytes.Equal(c.client.in, answer) {
		t.Errorf("the reader has %d bytes, and %v", len(c.client.in), c.client.err)
	}
}
