package holders

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"time"
)

// Both routers restart for an upgrade, and the first takes longer.
func TestAFollowerThatHasJustStartedWaitsForAFileThatItLacks(t *testing.T) {
	play(t, func(t *testing.T) {
		first := newFirst(t)
		second := first.invite()
		second.serves("one")
		second.copiesNothing()
		first.edit("later")
		time.Sleep(firmAfter + 2*time.Second) // or else it goes on with the edition before
		first.stop()
		second.stop()
		second.start()
		time.Sleep(10 * time.Second)
		answer := make(chan *httptest.ResponseRecorder, 1)
		go func() { answer <- second.get("/a.txt") }()
		time.Sleep(5 * time.Second)
		first.start()
		if got := <-answer; got.Code != http.StatusOK || got.Body.String() != "later" {
			t.Errorf("a reader gets %d: %q", got.Code, got.Body)
		}
	})
}
