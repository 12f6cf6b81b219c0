package daemon

import (
	"runtime"
	"testing"
	"weak"

	"lanternwick.org/wick/internal/member/home"
)

func TestAHeldBlockKeepsNoOldStateAlive(t *testing.T) {
	r := start(t, newDir(t), Options{})
	blocks := make([]home.Block, 2)
	other := weak.Make(&blocks[1])
	r.engine.Lock()
	held := r.holding(&blocks[0])
	r.engine.Unlock()
	runtime.GC()
	if other.Value() != nil {
		t.Error("the other blocks of its state are still in memory")
	}
	runtime.KeepAlive(held)
}
