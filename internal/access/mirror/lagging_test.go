//go:build unix

package mirror

import (
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"lanternwick.org/wick/internal/access/filelist"
	"lanternwick.org/wick/internal/access/folder"
	"lanternwick.org/wick/internal/harness/knownbug"
)

func TestAFollowerThatHasMissedALostFileListsTheRest(t *testing.T) {
	s := newScene(t, files{"novel": "a novel", "note": "a note"})
	s.intercept(func(w http.ResponseWriter, r *http.Request) bool {
		lost := strings.HasSuffix(r.URL.Path, "/note")
		if lost {
			w.WriteHeader(http.StatusFailedDependency)
		} else if r.URL.Path == filelist.ListPath {
			w.Header().Set(filelist.FaultHeader, "0")
		}
		return lost
	})
	follower := s.mirror()
	follower.Lags = func() (time.Time, bool) { return time.Now(), true }
	_, err := follower.Sync(t.Context())
	if _, partly := errors.AsType[FilesError](err); !partly {
		t.Fatalf("the copy ends with %v", err)
	}
	s.expect(files{"novel": "a novel"})

	reply := httptest.NewRecorder()
	(&folder.Handler{Path: s.copy, Listed: true, Copy: follower}).ServeHTTP(reply, httptest.NewRequest(http.MethodGet, filelist.ListPath, nil))
	var breach error
	if reply.Code != http.StatusOK {
		breach = fmt.Errorf("a mending gets status %d for the list", reply.Code)
	}
	knownbug.Expect(t, "lagging-follower-blocks-mending", breach)
}
