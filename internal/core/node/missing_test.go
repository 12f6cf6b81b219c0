package node_test

import (
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/session"
	"lanternwick.org/wick/internal/harness/long"
	"lanternwick.org/wick/internal/harness/nodemesh"
)

func TestAPageOutlastsAShortOutageOfItsHolder(t *testing.T) {
	long.Test(t)
	t.Parallel()
	outage := func(holders ...int) error {
		m := nodemesh.New(t, 24, 8)
		var routers []*nodemesh.Router
		for _, number := range holders {
			routers = append(routers, m.Routers[number])
		}
		var serving *nodemesh.Router
		block := m.StartWithHolders(func(r *nodemesh.Router, s *session.Stream) { serving = r; r.Serve(s) }, routers...)
		page := m.Routers[16].Fetch(block, 300)
		m.Must("the holder is asked", promised, func() bool { return serving != nil })
		m.Run(40 * time.Millisecond)
		own := serving.Number
		for _, cut := range []bool{true, false} {
			for other := range m.Routers {
				m.Cut[[2]int{own, other}], m.Cut[[2]int{other, own}] = cut, cut
			}
			m.Run(5 * time.Second)
		}
		return page.Late()
	}
	if err := outage(0); err != nil {
		t.Fatalf("with one holder: %v", err)
	}
	if err := outage(0, 8); err != nil {
		t.Errorf("with two holders: %v", err)
	}
}

func TestAReaderWhoseHolderDiesFindsTheOtherAndWaitsNineSecondsMore(t *testing.T) {
	long.Test(t)
	t.Parallel()
	const kib = 300
	m := nodemesh.New(t, 24, 8)
	first, second, reader := m.Routers[0], m.Routers[8], m.Routers[16]
	var serving *nodemesh.Router
	block := m.StartWithHolders(func(r *nodemesh.Router, s *session.Stream) { serving = r; r.Serve(s) }, first, second)
	page := reader.Fetch(block, kib)
	m.Must("the holder is asked", promised, func() bool { return serving != nil })
	m.Run(40 * time.Millisecond)
	dead := serving
	dead.Kill()
	m.Must("the holder is missing", 4*time.Second, page.Stream.Missing)
	if page.Body.Len() == 0 || page.Done() {
		t.Fatalf("the page was not in flight: %d bytes", page.Body.Len())
	}
	other := reader.Node.DialAnother(m.Loop.Now(), page.Stream, page.Stream)
	_, _ = other.Write([]byte{kib >> 8, kib & 0xff})
	reader.Read(other, kib).From(map[*nodemesh.Router]*nodemesh.Router{first: second, second: first}[dead], time.Second)
	found := m.Loop.Now()
	if m.Run(9 * time.Second); page.Done() || page.Stream.Patience(found, false) != found+9*time.Second {
		t.Errorf("the page has %v, and would wait for %v", page.Err, page.Stream.Patience(found, false)-found)
	}
}
