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
