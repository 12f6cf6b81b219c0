package holders

import (
	"os"
	"testing"
	"time"
)

func TestAFollowerThatIsCalledUpToDateServesAloneAfterARestart(t *testing.T) {
	play(t, func(t *testing.T) {
		first := newFirst(t)
		second := first.invite()
		first.until(first.inStep)
		second.stop()
		first.edit("later")
		time.Sleep(time.Minute)
		first.hung.Store(true) // so its acknowledgement comes late
		time.AfterFunc(3*time.Second, func() { first.hung.Store(false) })
		second.start()
		first.until(first.inStep)
		first.stop()
		second.stop()
		second.start()
		time.Sleep(time.Minute)
		second.serves("later")
	})
}

func TestAFollowerIsInStepOnlyIfItWouldServeNow(t *testing.T) {
	for what, fail := range map[string]func(*holder){
		"has just been killed":   func(h *holder) { h.stop() },
		"has just lost its disk": func(h *holder) { must(0, os.Rename(h.folder, h.folder+".away")) },
	} {
		play(t, func(t *testing.T) {
			first, second := inStepPair(t)
			first.until(first.inStep)
			if fail(second); first.inStep() {
				t.Errorf("one that %s is in step", what)
			}
		})
	}
}
