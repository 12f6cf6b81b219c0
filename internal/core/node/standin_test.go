package node_test

import (
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/node"
)

func TestSecondHolderFinishesADownloadOfTheSameFile(t *testing.T) {
	m := newMesh(t, 16, 8)
	first, second, reader := m.routers[0], m.routers[5], m.routers[10]
	second.adjust = func(config *node.Config) { config.Accept = first.serve }
	m.start()
	holding := m.holding(m.secret(), 1, 2)
	block := first.hold(holding)
	second.hold(holding)
	download := reader.fetch(block, 2048)
	m.must("a part arrives", promised, func() bool { return download.body.Len() > 100<<10 })
	first.kill()
	t.Log(download.from(first, 15*time.Second))
	if first.requests != 2 {
		t.Errorf("the request was served %d times", first.requests)
	}
}
