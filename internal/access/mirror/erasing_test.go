//go:build unix

package mirror

import (
	"net/http"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

func TestACopyTellsOfAnOutdatedVersionThatIsOnItsWay(t *testing.T) {
	onStage(t, func(s *stage) {
		f := s.follower("")
		s.put(files{"diary": "1"})
		s.first.answer("diary", func(http.ResponseWriter, *http.Request) bool { time.Sleep(10 * time.Second); return false })
		expect := func(want ...string) {
			t.Helper()
			synctest.Wait()
			if got, known := f.Arriving(s.holder.Edition().Vector()); !known || !slices.Equal(got, want) {
				s.Errorf("%q are arriving, %v", got, known)
			}
		}
		s.putNow(files{"diary": "secret"})
		expect()
		s.putNow(files{"diary": "harmless"})
		expect("diary")
		s.put(nil)
		expect()
		f.expectBin("diary=1", "diary=secret")
	})
}
