//go:build unix

package mirror

import (
	"errors"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"lanternwick.org/wick/internal/harness/knownbug"
)

func TestASilentFileHoldsUpNoChangeThatFollowsADeletion(t *testing.T) {
	var breach error
	synctest.Test(t, func(t *testing.T) {
		s := newPipedScene(t, files{"a": "1", "b": "2", "film": noise(1, 2*partSize)})
		s.intercept(func(_ http.ResponseWriter, r *http.Request) bool {
			if strings.HasSuffix(r.URL.Path, "film") {
				<-s.Context().Done()
			}
			return false
		})
		m := s.deleting()
		m.poll = defaultPoll
		await := s.follow(m)
		await(files{"a": "1", "b": "2"})
		s.drop("b")
		await(files{"a": "1"})
		write(t, s.site.Path, files{"a": "later"})
		if time.Sleep(time.Minute); read(t, s.copy)["a"] != "later" {
			breach = errors.New("the page has not come in a minute")
		}
		time.Sleep(defaultPatience)
		s.expect(files{"a": "later"})
	})
	knownbug.Expect(t, "silent-file-holds-up-change-after-deletion", breach)
}
