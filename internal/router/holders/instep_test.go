package holders

import (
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
