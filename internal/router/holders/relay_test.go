package holders

import (
	"net/http"
	"testing"
	"time"
)

func TestARelayEndsAsSoonAsItsFileIsWithdrawn(t *testing.T) {
	play(t, func(t *testing.T) {
		first := newFirst(t)
		first.write("b.txt", "another")
		second := first.invite()
		second.serves("one")
		first.stuck.Store(new("a.txt"))
		first.put("later")
		time.Sleep(2 * longestLag)
		time.AfterFunc(time.Second, func() { first.remove("a.txt") })
		began := time.Now()
		if code := second.get("/a.txt").Code; code != http.StatusNotFound || time.Since(began) >= answerWait/2 {
			t.Errorf("it gives %d after %v", code, time.Since(began))
		}
		time.Sleep(time.Second) // for the copy to finish writing
	})
}
