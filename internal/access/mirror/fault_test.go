//go:build unix

package mirror

import (
	"context"
	"crypto/sha256"
	"errors"
	"net/http"
	"strings"
	"testing"
	"time"

	"lanternwick.org/wick/internal/access/filelist"
)

func TestWhatTheSiteCannotReadHoldsUpNothing(t *testing.T) {
	s := newScene(t, files{"sound": "sound"})
	s.intercept(func(w http.ResponseWriter, r *http.Request) bool {
		switch {
		case r.URL.Path == filelist.ListPath:
			w.Header().Set(filelist.FaultHeader, "1")
			_, _ = w.Write(filelist.Append(nil, []filelist.Entry{
				{Name: "away", Size: 4, Sum: sha256.Sum256([]byte("away"))}, {Name: "bad", Size: 9}, {Name: "sound", Size: 5, Sum: sha256.Sum256([]byte("sound"))},
			}))
		case strings.HasSuffix(r.URL.Path, "away"):
			w.WriteHeader(http.StatusFailedDependency)
		default:
			return false
		}
		return true
	})
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	_, err := s.mirror().Sync(ctx)
	if failed, _ := errors.AsType[FilesError](err); len(failed) != 2 || !errors.Is(failed["away"], errSiteCannotRead) || !errors.Is(failed["bad"], errSiteCannotRead) {
		t.Errorf("it ends with %v", err)
	}
	s.expect(files{"sound": "sound"})
}
