package node_test

import (
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/session"
)

func TestAPageOutlastsAShortOutageOfItsHolder(t *testing.T) {
	t.Parallel()
	outage := func(holders ...int) error {
		m := newMesh(t, 24, 8)
		var routers []*router
		for _, number := range holders {
			routers = append(routers, m.routers[number])
		}
		var serving *router
		block := m.startWithHolders(func(r *router, s *session.Stream) { serving = r; r.serve(s) }, routers...)
		page := m.routers[16].fetch(block, 300)
		m.must("the holder is asked", promised, func() bool { return serving != nil })
		m.run(40 * time.Millisecond)
		own := serving.number
		for _, cut := range []bool{true, false} {
			for other := range m.routers {
				m.cut[[2]int{own, other}], m.cut[[2]int{other, own}] = cut, cut
			}
			m.run(5 * time.Second)
		}
		return page.late()
	}
	if err := outage(0); err != nil {
		t.Fatalf("with one holder: %v", err)
	}
	if err := outage(0, 8); err != nil {
		t.Errorf("with two holders: %v", err)
	}
}

func TestAReaderWhoseHolderDiesFindsTheOtherAndWaitsNineSecondsMore(t *testing.T) {
	t.Parallel()
	const kib = 300
	m := newMesh(t, 24, 8)
	first, second, reader := m.routers[0], m.routers[8], m.routers[16]
	var serving *router
	block := m.startWithHolders(func(r *router, s *session.Stream) { serving = r; r.serve(s) }, first, second)
	page := reader.fetch(block, kib)
	m.must("the holder is asked", promised, func() bool { return serving != nil })
	m.run(40 * time.Millisecond)
	dead := serving
	dead.kill()
	m.must("the holder is missing", 4*time.Second, page.stream.Missing)
	if page.body.Len() == 0 || page.done() {
		t.Fatalf("the page was not in flight: %d bytes", page.body.Len())
	}
	other := reader.node.DialAnother(m.loop.Now(), page.stream, page.stream)
	_, _ = other.Write([]byte{kib >> 8, kib & 0xff})
	reader.read(other, kib).from(map[*router]*router{first: second, second: first}[dead], time.Second)
	found := m.loop.Now()
	if m.run(9 * time.Second); page.done() || page.stream.Patience(found, false) != found+9*time.Second {
		t.Errorf("the page has %v, and would wait for %v", page.err, page.stream.Patience(found, false)-found)
	}
}
