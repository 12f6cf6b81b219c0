package door

import (
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/channel"
	"lanternwick.org/wick/internal/core/leg"
)

// control returns a call and a hello that is sealed to the herald.
func (r *rig) control(content []byte) (*leg.Call, []byte) {
	hello, err := channel.Seal(r.Source, &r.herald.origin.Claim, 0, content)
	if err != nil {
		r.Fatal(err)
	}
	return &leg.Call{Heralds: r.call("").Heralds}, hello
}

func TestAHiddenCallIsPassedOnButMayHideNoOther(t *testing.T) {
	for layers, want := range []int{1, 1, 0} {
		r := newRig(t)
		owner := r.owner()
		call, hello := r.call("hello"), []byte("hello")
		for range layers {
			hidden := &leg.HiddenCall{Wish: call.Wish, Heralds: call.Heralds, HelloSize: uint16(len(hello))}
			call, hello = r.control(append([]byte{byte(leg.PassOn)}, message(hidden, string(hello))...))
		}
		r.reader.Call(call, hello)
		r.Pass(time.Second)
		if len(owner.visits) != want {
			t.Errorf("under %d layers, a hello makes %d visits", layers, len(owner.visits))
		}
	}
}
