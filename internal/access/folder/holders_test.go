//go:build unix

package folder

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"lanternwick.org/wick/internal/access/filelist"
	"lanternwick.org/wick/internal/core/edition"
	"lanternwick.org/wick/internal/disk"
	"lanternwick.org/wick/internal/harness/long"
)

func emptyCopy(t *testing.T, follower *Handler) { copyOf(follower).folder = t.TempDir() }

func TestEveryHolderGivesTheSameAnswersWhoeverHasTheBytes(t *testing.T) {
	first := site(t)
	first.Site = &testSite{}
	put(t, first, "film.bin", strings.Repeat("\x00123456789", relayedWhole/4))
	put(t, first, "notes/Index.md", "# Notes")
	put(t, first, "hidden/index.php", "<?php")
	put(t, first, "drafts/index.html~", "")
	must(t, os.Mkdir(filepath.Join(first.Path, "empty"), 0o700))
	follower := followerOf(t, first)
	paths := append([]string{
		"/", "/poem.txt", "/latest", "/essays", "/essays/", "/plain/", "/plain/é.md", "/plain/e\u0301.md", "/" + awkwardName, "/film.bin", "/empty/", "/notes/",
		"/hidden/", "/drafts/", "/drafts/" + filelist.WithheldFront, "/missing", filelist.ListPath, filelist.WholePrefix + "poem.txt",
	}, unpublished...)
	for _, holder := range []string{"a follower", "a follower that relays"} {
		for _, path := range paths {
			for _, headers := range [][]string{nil, {"Accept", "text/html"}, {"Range", "bytes=-3"}} {
				want, got := get(first, path, headers...), get(follower, path, headers...)
				if got.Code != want.Code || !reflect.DeepEqual(got.Header(), want.Header()) || !bytes.Equal(got.Body.Bytes(), want.Body.Bytes()) {
					t.Errorf("%s gives %s %q with %d %v, and the first holder with %d %v", holder, path, headers, got.Code, got.Header(), want.Code, want.Header())
				}
			}
		}
		emptyCopy(t, follower)
	}
	siteOf(follower).other = nil
	expectStatus(t, follower, map[string]int{"/poem.txt": 503, "/film.bin": 503, "/essays/": 503, "/": 200, "/missing": 404})
}

func TestAFollowerServesNoOtherBytesThanTheEditions(t *testing.T) {
	for _, size := range []int{10, 2 * relayedWhole} {
		first := published(t, t.TempDir())
		text := strings.Repeat("x", size)
		put(t, first, "a.txt", text)
		follower := followerOf(t, first)
		sum := filelist.Sum(sha256.Sum256([]byte(text)))
		patch(t, filepath.Join(copyOf(follower).folder, sum.String()), int64(size), int64(size-1), 'y')
		expectText(t, follower, "/a.txt", text)
		if _, told := copyOf(follower).rechecked.Load("a.txt"); !told {
			t.Error("the copy is not told of its damage")
		}
		if got := asHolder(follower, filelist.ContentURL(filelist.Entry{Name: "a.txt", Sum: sum}, 0, 1)).Code; got != http.StatusNotFound {
			t.Errorf("another holder gets %d", got)
		}
		follower.Site = wrongRelay{siteOf(follower)}
		if reply := get(follower, "/a.txt"); reply.Code == http.StatusOK && reply.Body.Len() == size {
			t.Errorf("%d wrong bytes are relayed whole", size)
		}
	}
}

type wrongRelay struct{ *testSite }

func (wrongRelay) Relay(_ context.Context, _ filelist.Entry, _, size int64) (io.ReadCloser, error) {
	return io.NopCloser(bytes.NewReader(make([]byte, size))), nil
}

func TestAFollowerAnswersEveryReaderFromTheEditionThatItOffers(t *testing.T) {
	first := published(t, t.TempDir())
	follower := followerOf(t, first)
	siteOf(follower).earlier = follower.Site.Holder()
	list := get(follower, filelist.ListPath).Body.String()
	put(t, first, "a.txt", "edited")
	put(t, first, "new.txt", "new")
	follow(t, follower)
	expectText(t, follower, "/a.txt", "a.txt")
	expectText(t, follower, filelist.WholePrefix+"a.txt", "a.txt")
	expectText(t, follower, filelist.ListPath, list)
	expectStatus(t, follower, map[string]int{"/new.txt": 404})
	siteOf(follower).earlier = nil
	expectText(t, follower, "/a.txt", "edited")
	expectText(t, follower, "/new.txt", "new")
}

// onOldDisk returns a first holder that is back on a disk from before an edit, an addition and a deletion, and has met its follower.
func onOldDisk(t *testing.T, prepare func(*Handler)) (first, follower *Handler) {
	first = published(t, t.TempDir())
	prepare(first)
	follower = followerOf(t, first)
	old := restarted(first)
	siteOf(follower).other = first
	put(t, first, "a.txt", "later")
	fill(t, first.Path, "new.txt")
	must(t, os.Remove(filepath.Join(first.Path, "b.txt")))
	follow(t, follower)
	fetchAll(t, follower)

	must(t, os.Remove(filepath.Join(first.Path, "new.txt")))
	fill(t, first.Path, archived...)
	meetOldDisk(t, old, follower)
	return old, follower
}

func meetOldDisk(t *testing.T, old, follower *Handler) {
	time.Sleep(disk.FineTick)
	scanned(t, old)
	siteOf(follower).other = old
	old.Site.Change(func(h *edition.Holder) {
		must(t, h.Merge(follower.Site.Holder().Edition().Since(h.Edition().Vector())))
	})
}

func TestAFirstHolderOnAnOldDiskGivesTheLaterFiles(t *testing.T) {
	first, _ := onOldDisk(t, func(*Handler) {})
	for range 2 {
		expectText(t, first, "/a.txt", "later")
		expectText(t, first, "/new.txt", "new.txt")
		expectStatus(t, first, map[string]int{"/b.txt": 404})
		if page := get(first, "/").Body.String(); !strings.Contains(page, "new.txt") || strings.Contains(page, "b.txt") {
			t.Errorf("the top is %s", page)
		}
		expectEdition(t, first, "a.txt", "new.txt", "scans/", "scans/c.txt")
	}
	put(t, first, "a.txt", "edited since")
	expectText(t, first, "/a.txt", "edited since")
}

func TestAnUndoOnAnOldDiskIsStampedAsADeletion(t *testing.T) {
	allowed := true
	_, follower := onOldDisk(t, func(h *Handler) {
		h.Allowed = func(string, int64, func(filelist.Sum) bool) bool { return allowed }
		put(t, h, "signed.md", signed)
	})
	expectText(t, follower, "/signed.md", signed)
	allowed = false
	follow(t, follower)
	expectStatus(t, follower, map[string]int{"/signed.md": 404, "/new.txt": 200})
}

func TestAFileThatIsMovedDuringAWalkIsNeverUnderNeitherName(t *testing.T) {
	h := published(t, t.TempDir())
	put(t, h, "archive/about.txt", "")
	put(t, h, "letters/signed.md", signed)
	var move func()
	h.Allowed = func(string, int64, func(filelist.Sum) bool) bool { // each walk asks, after archive and before scans
		if move != nil {
			move()
		}
		return true
	}
	scanned(t, h)
	move = sync.OnceFunc(func() { must(t, os.Rename(filepath.Join(h.Path, "scans"), filepath.Join(h.Path, "archive/scans"))) })
	if scanned(t, h); !h.hasAnyAt(h.Site.Holder().Edition(), "archive/scans/c.txt") {
		t.Error("the scan has not found the file")
	}
	expectEdition(t, h, "a.txt", "archive/", "archive/about.txt", "archive/scans/", "archive/scans/c.txt", "b.txt", "letters/", "letters/signed.md")
}

func TestARequestForAMovedFilesOldNameTakesNothingFromFollowers(t *testing.T) {
	h := published(t, t.TempDir())
	followerOf(t, h)
	file := h.Site.Holder().Edition().At(h.pathOf("scans/c.txt")).Kept()
	must(t, os.Rename(filepath.Join(h.Path, "scans"), filepath.Join(h.Path, "moved")))
	expectStatus(t, h, map[string]int{"/scans/c.txt": 404, "/scans/": 404})
	if !h.Site.Holder().Edition().At(h.pathOf("moved/c.txt")).Is(file) {
		t.Error("the old name has gone before the new one has come")
	}
	expectStatus(t, h, map[string]int{"/moved/c.txt": 200})
}

func TestAMovedLargeFileKeepsItsOldNameUntilItIsHashed(t *testing.T) {
	h := published(t, t.TempDir())
	h.hashWait = time.Hour
	patch(t, filepath.Join(h.Path, "film"), large+1, 0, 'a')
	scanned(t, h)
	must(t, os.Rename(filepath.Join(h.Path, "film"), filepath.Join(h.Path, "moved")))
	withoutSum(h, "moved")
	expectEdition(t, h, "a.txt", "b.txt", "film", "moved without a hash", "scans/", "scans/c.txt")
	if err := h.Scan(t.Context()); !errors.Is(err, ErrUnfinished) {
		t.Errorf("the scan gives %v", err)
	}
	h.hashWait, h.hashing.jobs = time.Hour, nil
	expectEdition(t, h, "a.txt", "b.txt", "moved", "scans/", "scans/c.txt")
}

func TestNoReaderGetsALaterVersionThanARestlessFilesSnapshot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := published(t, t.TempDir())
		followerOf(t, h)
		h.snapshots.markRestless("a.txt")
		put(t, h, "a.txt", "earlier")
		scanned(t, h)
		h.snapshots.restless["a.txt"].rested = time.Now().Add(calmAfter / 2)
		put(t, h, "a.txt", "later")
		if got := get(h, "/a.txt").Body; h.Site.Holder().Edition().At(h.pathOf("a.txt")).Kept().Sum != sha256.Sum256(got.Bytes()) {
			t.Errorf("a reader gets %q, which no follower would give", got)
		}
		time.Sleep(2 * keptRead)
	})
}

func TestAFileThatChangesBeforeItIsFetchedIsStampedFromSnapshots(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := published(t, t.TempDir())
		followerOf(t, h)
		version := 0
		fetchAfterEdit := func() (stamped filelist.Entry, status int) {
			scanned(t, h)
			c, _ := h.Site.Holder().Answer(h.pathOf("a.txt"))
			if version++; version > 1 && c.Sum != sha256.Sum256(fmt.Append(nil, version-1)) {
				t.Errorf("version %d is not stamped", version-1)
			}
			time.Sleep(time.Second)
			put(t, h, "a.txt", fmt.Sprint(version))
			reply := asHolder(h, filelist.ContentURL(entryOf("a.txt", c), 0, c.Size))
			if reply.Code == http.StatusOK && sha256.Sum256(reply.Body.Bytes()) != c.Sum {
				t.Errorf("it sends %q", reply.Body)
			}
			return entryOf("a.txt", c), reply.Code
		}
		if _, status := fetchAfterEdit(); status != http.StatusNotFound {
			t.Errorf("a version that is gone has status %d", status)
		}
		var last filelist.Entry
		for range 5 {
			var status int
			if last, status = fetchAfterEdit(); status != http.StatusOK {
				t.Errorf("version %d has status %d", version-1, status)
			}
		}
		must(t, os.Remove(filepath.Join(h.Path, "a.txt")))
		expectEdition(t, h, allArchived[1:]...)
		if got := asHolder(h, filelist.ContentURL(last, 0, 1)).Code; got != http.StatusNotFound {
			t.Errorf("a snapshot of a deleted file has status %d", got)
		}
		time.Sleep(2 * keptRead)
		if lent := lentToFollowers.Load(); lent != 0 {
			t.Errorf("snapshots still take %d bytes", lent)
		}
	})
}

func TestPiecesAreHashedAtFixedOffsets(t *testing.T) {
	first := published(t, t.TempDir())
	pieces := []string{strings.Repeat("a", filelist.PieceSize), strings.Repeat("b", filelist.PieceSize), "c"}
	put(t, first, "a.txt", strings.Join(pieces, ""))
	var want []byte
	for _, piece := range pieces {
		sum := sha256.Sum256([]byte(piece))
		want = append(want, sum[:]...)
	}
	follower, e := followerOf(t, first), listOf(t, first)[0]
	for _, serve := range []http.HandlerFunc{first.ServeHTTP, first.ServeHolder, follower.ServeHTTP, follower.ServeHolder} {
		if reply := ask(serve, filelist.PiecesURL(e)); !bytes.Equal(reply.Body.Bytes(), want) {
			t.Errorf("got %d %x", reply.Code, reply.Body)
		}
	}
	must(t, os.Remove(filepath.Join(first.Path, "a.txt")))
	follow(t, follower)
	for _, url := range []string{filelist.PiecesURL(e), filelist.ContentURL(e, 0, 1), filelist.PiecesURL(filelist.Entry{Name: "b.txt", Sum: e.Sum})} {
		if got := ask(follower.ServeHTTP, url).Code; got != http.StatusNotFound {
			t.Errorf("a reader gets %d for %s, which is withdrawn", got, url)
		}
	}
}

// editUnseen changes a file as on a disk where its stamp stays the same.
func editUnseen(t *testing.T, h *Handler, name string) filelist.Sum {
	text := strings.Repeat("x", 2*alwaysRead)
	known := h.memory.get(name)
	put(t, h, name, text)
	file, err := os.Open(filepath.Join(h.Path, name))
	must(t, err)
	defer file.Close()
	known.Stamp, err = disk.StampOf(file)
	must(t, err)
	h.memory.Lock()
	defer h.memory.Unlock()
	h.memory.set(name, known)
	return sha256.Sum256([]byte(text))
}

func TestAnEditThatKeepsItsStampReachesTheEdition(t *testing.T) {
	long.Test(t)
	for way, notice := range map[string]func(*testing.T, *Handler){
		"in the background": func(t *testing.T, h *Handler) {
			ctx, stop := context.WithTimeout(t.Context(), 2*leastSlowRest)
			defer stop()
			h.Watch(ctx)
		},
		"after a list": func(t *testing.T, h *Handler) {
			time.Sleep(leastSlowRest)
			listOf(t, h)
			synctest.Wait()
		},
		"for a mirror that verifies": func(_ *testing.T, h *Handler) { get(h, filelist.ListPath, filelist.VerifyHeader, "1") },
		"after a mismatch": func(_ *testing.T, h *Handler) {
			ask(h.ServeHTTP, filelist.PartURL("a.txt", 0, 1), filelist.VerifyHeader, "1")
		},
	} {
		t.Run(way, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				h := published(t, t.TempDir())
				sum := editUnseen(t, h, "a.txt")
				scanned(t, h)
				if listOf(t, h)[0].Sum == sum {
					t.Fatal("the stamp has shown it")
				}
				if notice(t, h); listOf(t, h)[0].Sum != sum {
					t.Error("the list has the old hash")
				}
			})
		})
	}
}

func TestNoReaderCanRaiseTheRateOfHashing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := published(t, t.TempDir())
		h.hashWait = time.Millisecond
		tickets, began := map[string]bool{}, time.Now()
		for time.Since(began) < 10*leastAskedRest {
			reply := get(h, filelist.ListPath, filelist.VerifyHeader, "1")
			if reply.Code == http.StatusAccepted {
				tickets[reply.Header().Get(filelist.VerifyHeader)] = true
				expectLoss(t, h, "") // other mirrors do not wait
			}
			time.Sleep(leastAskedRest / 10)
		}
		if len(tickets) == 0 || len(tickets) > 11 {
			t.Errorf("a hundred requests have started %d rounds", len(tickets))
		}
		time.Sleep(2 * leastAskedRest)
		for ticket := range maps.Keys(tickets) {
			if got := get(h, filelist.ListPath, filelist.VerifyHeader, ticket).Code; got != http.StatusOK {
				t.Errorf("a mirror that has waited gets %d", got)
			}
		}
	})
}

func TestATellingFileThatOnlyAFollowerHasIsPutInDoubtUnlessItIsAllowed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var allowed atomic.Bool
		allowed.Store(true)
		first := published(t, t.TempDir())
		first.Allowed = func(string, int64, func(filelist.Sum) bool) bool { return allowed.Load() }
		follower := followerOf(t, first)
		old := restarted(first)
		siteOf(follower).other = first
		put(t, first, "signed.md", signed)
		put(t, first, "plain.md", "Text")
		follow(t, follower)
		fetchAll(t, follower)
		must(t, errors.Join(os.Remove(filepath.Join(first.Path, "signed.md")), os.Remove(filepath.Join(first.Path, "plain.md"))))
		meetOldDisk(t, old, follower)
		expect := func(status int) {
			t.Helper()
			must(t, old.Scan(t.Context()))
			follow(t, follower)
			expectStatus(t, follower, map[string]int{"/signed.md": status, "/plain.md": 200})
		}
		expect(http.StatusOK)
		allowed.Store(false)
		siteOf(old).other = &Handler{Path: t.TempDir()} // which has nothing to search
		if err := old.Scan(t.Context()); !errors.Is(err, ErrUnfinished) {
			t.Errorf("a scan that could not search a file gives %v", err)
		}
		siteOf(old).other = follower
		expect(http.StatusServiceUnavailable)
	})
}

func TestAFileThatHasLongBeenTheSameIsJudgedAgainAfterARetirement(t *testing.T) {
	first, _ := onOldDisk(t, func(*Handler) {})
	first.Site.Change(func(h *edition.Holder) { h.Retire(nil) })
	expectEdition(t, first, "a.txt?", "new.txt?", "scans/", "scans/c.txt")
}

func TestAskingASmallSiteToVerifyDoesNotShowWhichHolderAnswers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		first := published(t, t.TempDir())
		follower := followerOf(t, first)
		for _, url := range []string{filelist.ListPath, filelist.PartURL("a.txt", 0, 1)} {
			var took [2]time.Duration
			for i, h := range []*Handler{first, follower} {
				began := time.Now()
				for range 5 {
					ask(h.ServeHTTP, url, filelist.VerifyHeader, "1")
				}
				took[i] = time.Since(began)
			}
			if took[0] != took[1] {
				t.Errorf("%s takes %v", url, took)
			}
		}
	})
}
