//go:build unix

package folder

import (
	"crypto/sha256"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/edition"
	"lanternwick.org/wick/internal/harness/long"
)

// withFilm returns a first holder whose follower has heard of a large file with its hash.
func withFilm(t *testing.T) (first *Handler, film string) {
	first = published(t, t.TempDir())
	siteOf(first).dated, first.hashWait, film = true, time.Hour, filepath.Join(first.Path, "film")
	followerOf(t, first)
	patch(t, film, large+1, 0, 'a')
	scanned(t, first)
	return first, film
}

func filmIn(h *Handler) edition.Content { return h.Site.Holder().Edition().At(h.pathOf("film")).Kept() }

func TestALargeEditThatKeepsItsSizeIsStampedBeforeItIsHashed(t *testing.T) {
	long.Test(t)
	first, film := withFilm(t)
	patch(t, film, large+1, 0, 'b')
	must(t, os.Chtimes(film, time.Time{}, time.Now().Add(time.Second)))
	withoutSum(first, "film")
	_ = first.Scan(t.Context()) // which is unfinished
	if got := filmIn(first); got.Kind != edition.Unhashed {
		t.Errorf("followers are left with %+v", got)
	}
}

// Its date is put back, so that only the hash will tell it from a change of the file's mode.
func TestNoReaderGetsUnhashedBytesWhileFollowersGiveThoseOfTheLastHash(t *testing.T) {
	long.Test(t)
	for _, letter := range []byte{'a', 'b'} {
		first, film := withFilm(t)
		before := filmIn(first)
		patch(t, film, large+1, 0, letter)
		must(t, os.Chtimes(film, time.Time{}, time.Now().Add(-time.Hour)))
		withoutSum(first, "film")
		if _ = first.Scan(t.Context()); filmIn(first) != before {
			t.Fatal("a file that may be unchanged is taken from followers, though nobody reads it")
		}
		if reply := get(first, "/film", "Range", "bytes=0-0"); reply.Code != http.StatusPartialContent || filmIn(first) == before {
			t.Errorf("a reader gets %d %q, and followers have %+v", reply.Code, reply.Body, filmIn(first))
		}
		first.hashWait, first.hashing.jobs = time.Hour, nil
		scanned(t, first)
		file, err := os.Open(film)
		must(t, err)
		sum := sha256.New()
		_, err = io.Copy(sum, file)
		must(t, err)
		must(t, file.Close())
		if got, sure := first.Site.Holder().Answer(first.pathOf("film")); !sure || got.Sum != edition.Sum(sum.Sum(nil)) {
			t.Errorf("once it is hashed, the edition has %+v", got)
		}
	}
}
