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

func TestAFollowerSoonAsksAgainForAFileWhoseDiskMayBeBack(t *testing.T) {
	page := filelist.Entry{Name: "page", Size: 1, Sum: filelist.Sum{1}}
	p := &pass{Mirror: &Mirror{}, list: &listing{entries: []filelist.Entry{page}, faulty: true}, strikes: map[string]strike{}, failed: FilesError{}}
	for range 10 {
		p.fail(page, errSiteCannotRead)
	}
	last := p.strikes[page.Name]
	last.last = last.last.Add(-15 * time.Second)
	p.strikes[page.Name] = last
	var breach error
	if forgive(p.strikes, p.list); p.strikes[page.Name].count >= maxStrikes { // the list is the same while another disk is away
		breach = fmt.Errorf("it waits for %v", last.rest)
	}
	knownbug.Expect(t, "second-lost-disk-keeps-follower-stale", breach)
}
