package daemon

import (
	"fmt"
	"io"
	"os"
	"strings"
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/node"
	"lanternwick.org/wick/internal/core/session"
	"lanternwick.org/wick/internal/harness/knownbug"
	"lanternwick.org/wick/internal/harness/long"
	"lanternwick.org/wick/internal/member/home"
)

// earlyPair is an owner and a reader who sends early data. Each is the other's witness.
type earlyPair struct {
	t             *testing.T
	owner, reader *router
	host          string
	stamps        chan int64
}

// options has a router's clock slow by so much.
func (p *earlyPair) options(slow time.Duration) Options {
	return Options{Configure: func(config *node.Config) {
		config.Unix = func() int64 { return time.Now().Add(-slow).Unix() }
		accept := config.Accept
		config.Accept = func(s *session.Stream) {
			p.stamps <- s.EarlyStamp()
			accept(s)
		}
	}}
}

func newEarlyPair(t *testing.T) *earlyPair {
	p := &earlyPair{t: t, stamps: make(chan int64, 1)}
	p.owner, p.reader = pair(t, p.options(0))
	p.host = p.owner.hold(0, folderOn(t, 80))
	time.Sleep(time.Minute)
	return p
}

// fetch returns the stamp with which the owner has taken a request early, or 0.
func (p *earlyPair) fetch() int64 {
	conn, err := p.reader.Open(p.t.Context(), p.host, 80)
	check(p.t, err)
	defer conn.Close()
	_, err = io.WriteString(conn, "GET / HTTP/1.0\r\n\r\n")
	check(p.t, err)
	if got, _ := io.ReadAll(conn); !strings.Contains(string(got), "a.txt") {
		p.t.Errorf("the answer is %q", got)
	}
	return <-p.stamps
}

func (p *earlyPair) restart(slow time.Duration, meanwhile func()) {
	p.owner.stop()
	p.reader.stop()
	meanwhile()
	p.owner, p.reader = start(p.t, p.owner.dir, p.options(slow)), start(p.t, p.reader.dir, p.options(slow))
	check(p.t, p.reader.change(func(s *home.State) { s.Friend("friend").Addresses = []string{p.owner.status().Listen} }))
}

// stampsTakenAgain has the owner forget its early data, and both clocks set back. A request with an earlier stamp is then just what a recording would be.
func stampsTakenAgain(t *testing.T, friendForgets bool) (breach error) {
	p := newEarlyPair(t)
	first := p.fetch()
	p.restart(2*time.Minute, func() {
		check(t, os.Remove(p.owner.dir.Path(earlyFile)))
		if friendForgets {
			check(t, os.RemoveAll(p.reader.dir.Path("sealed")))
		}
	})
	var stamp int64
	for range 30 {
		time.Sleep(10 * time.Second)
		if stamp = p.fetch(); stamp != 0 && stamp <= first {
			breach = fmt.Errorf("it takes a stamp %d s before one that it had taken", first-stamp)
		}
	}
	if first == 0 || stamp == 0 {
		t.Errorf("early data is not taken: its first stamp is %d, and its last %d", first, stamp)
	}
	return breach
}

func TestAnOldDiskBesideWrongWitnessesTakesNoEarlierStamp(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) { check(t, stampsTakenAgain(t, false)) })
}

func TestOldDisksEverywhereTakeNoEarlierStamp(t *testing.T) {
	long.Test(t)
	inVirtualTime(t, func(t *testing.T) {
		knownbug.Expect(t, "lost-pages-allow-an-early-replay", stampsTakenAgain(t, true))
	})
}
