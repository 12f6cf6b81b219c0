package node_test

import (
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/session"
)

func TestSecondHolderFinishesADownloadOfTheSameFile(t *testing.T) {
	m := newMesh(t, 16, 8)
	first, second, reader := m.routers[0], m.routers[5], m.routers[10]
	var serving *router
	block := m.startWithHolders(func(r *router, s *session.Stream) { serving = r; first.serve(s) }, first, second)
	download := reader.fetch(block, 2048)
	m.must("a part arrives", promised, func() bool { return download.body.Len() > 100<<10 })
	serving.kill()
	t.Log(download.from(first, 15*time.Second))
	if first.requests != 2 {
		t.Errorf("the request was served %d times", first.requests)
	}
}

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
