//go:build unix

package mirror

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"lanternwick.org/wick/internal/access/filelist"
	"lanternwick.org/wick/internal/core/edition"
	"lanternwick.org/wick/internal/harness/long"
)

func (s *stage) silence(http.ResponseWriter, *http.Request) bool {
	<-s.Context().Done()
	return true
}

func away(w http.ResponseWriter, _ *http.Request) bool {
	w.WriteHeader(http.StatusFailedDependency)
	return true
}

func TestASilentFileHoldsUpNoChange(t *testing.T) {
	for _, size := range []int{5, 2 * partSize} {
		onStage(t, func(s *stage) {
			s.first.answer("silent", s.silence)
			f := s.follower("")
			s.putNow(files{"a": "1", "b": "2", "silent": noise(1, size)})
			f.expect(files{"a": "1", "b": "2"})
			s.putNow(nil, "b")
			f.expect(files{"a": "1"})
			for _, text := range []string{"later", "", "last"} {
				s.putNow(files{"a": text})
				f.expect(files{"a": text})
			}
			if status := f.Status(); status.Lacking != 1 || !status.Read {
				s.Errorf("%+v", status)
			}
		})
	}
}

func TestASilentFileHoldsUpNoneThatWasAskedForAfterIt(t *testing.T) {
	onStage(t, func(s *stage) {
		s.first.answer("a", s.silence)
		f := s.follower("")
		s.putNow(files{"a": "silent", "b": "2"})
		time.Sleep(firstStall)
		f.expect(files{"b": "2"})
	})
}

func TestASlowHolderIsAskedForNoFileManyTimes(t *testing.T) {
	onStage(t, func(s *stage) {
		s.first.answer("", func(http.ResponseWriter, *http.Request) bool { time.Sleep(50 * time.Second); return false })
		f, site := s.follower(""), files{}
		for i := range 20 {
			site[fmt.Sprint(i)] = fmt.Sprint(i)
		}
		s.putNow(site)
		time.Sleep(time.Hour)
		f.expect(site)
		if s.first.requests.Load() > 30 {
			s.Errorf("it has answered %d requests", s.first.requests.Load())
		}
	})
}

func TestASmallerFilePassesALargeOne(t *testing.T) {
	long.Test(t)
	onStage(t, func(s *stage) {
		s.first.answer("", func(http.ResponseWriter, *http.Request) bool { time.Sleep(time.Second); return false })
		f := s.follower("")
		s.putNow(files{"film": noise(1, 80*partSize)})
		time.Sleep(time.Second)
		s.putNow(files{"photo": noise(2, 2*partSize)})
		time.Sleep(12 * time.Second)
		f.expect(files{"photo": noise(2, 2*partSize)})
	})
}

func TestAFileIsAskedOfEachHolderAndAgainWhenItsDiskIsBack(t *testing.T) {
	onStage(t, func(s *stage) {
		f, second := s.follower(""), s.origin("second")
		dead := Source{Name: "dead", Dial: func(context.Context) (net.Conn, error) { return nil, net.ErrClosed }}
		second.keep("elsewhere")
		s.first.answer("away", away)
		f.Sources([]Source{dead, s.first.Source, second.Source})
		s.putNow(files{"here": "1", "one away": "elsewhere", "two away": "nowhere"})
		f.expect(files{"here": "1", "one away": "elsewhere"})

		time.Sleep(time.Hour)
		if asked := s.first.requests.Load(); asked > 20 {
			s.Errorf("it has asked %d times in an hour", asked)
		}
		s.first.meddle.Store(nil)
		s.first.Epoch = "back"
		f.Sources([]Source{dead, s.first.Source, second.Source})
		f.expect(files{"here": "1", "one away": "elsewhere", "two away": "nowhere"})
		if status := f.Status(); status.Lacking != 0 || status.Failed != nil {
			s.Errorf("%+v", status)
		}
	})
}

func TestAHolderThatHasGoneHoldsUpNoFile(t *testing.T) {
	onStage(t, func(s *stage) {
		f, second := s.follower(""), s.origin("second")
		second.keep("1")
		s.first.answer("", s.silence)
		s.putNow(files{"a": "1"})
		f.expect(files{})
		f.Sources([]Source{second.Source})
		f.expect(files{"a": "1"})
	})
}

func TestWrongBytesHaveTheirHolderAskedToHashAgain(t *testing.T) {
	onStage(t, func(s *stage) {
		s.first.answer("a", func(w http.ResponseWriter, r *http.Request) bool {
			if r.Header.Get(filelist.VerifyHeader) == "" {
				_, _ = io.WriteString(w, "wrong")
			}
			return r.Header.Get(filelist.VerifyHeader) == ""
		})
		f := s.follower("")
		s.putNow(files{"a": "right"})
		f.expect(files{})
		time.Sleep(2 * defaultPoll)
		f.expect(files{"a": "right"})
	})
}

func TestAFollowerGetsAFileThatChangesFasterThanItIsCopied(t *testing.T) {
	onStage(t, func(s *stage) {
		s.first.answer("", func(http.ResponseWriter, *http.Request) bool { time.Sleep(3 * time.Second); return false })
		f, had, arrivals := s.follower(""), "", 0
		for i := range 40 {
			s.putNow(files{"log": fmt.Sprintf("%04d", i) + noise(byte(i), partSize)})
			time.Sleep(time.Second)
			synctest.Wait()
			if now := read(s, f.Folder)["log"]; now < had {
				s.Fatalf("version %.4s follows %.4s", now, had)
			} else if now > had {
				had, arrivals = now, arrivals+1
			}
		}
		if arrivals < 3 {
			s.Errorf("it got %d versions", arrivals)
		}
		s.putNow(nil, "log")
		time.Sleep(time.Minute)
		f.expect(files{})
	})
}

func TestWhatHasComeOfAFileThatGrowsMeanwhileIsNotFetchedAgain(t *testing.T) {
	onStage(t, func(s *stage) {
		film, outdated := noise(1, 9*partSize), make(chan struct{})
		var parts atomic.Int64
		s.first.answer("", func(w http.ResponseWriter, r *http.Request) bool {
			if parts.Add(1) <= 5 || !strings.HasSuffix(r.URL.RawQuery, fmt.Sprintf("%x", sha256.Sum256([]byte(film)))) {
				return false
			}
			<-outdated
			http.NotFound(w, r)
			return true
		})
		f := s.follower("")
		s.put(files{"film": film})
		s.putNow(files{"film": film + "more"})
		synctest.Wait()
		close(outdated)
		f.expect(files{"film": film + "more"})
		if f.Progress().Received != 9*partSize+4 {
			s.Errorf("it has fetched %d bytes", f.Progress().Received)
		}
	})
}

func TestARenamedFileIsNotFetchedAgainEvenIfItsHashComesLate(t *testing.T) {
	onStage(t, func(s *stage) {
		f := s.follower("")
		s.put(files{"old/film": "a long film", "other": "dropped", "page": "moved"})
		s.put(files{"new page": "moved"}, "page")
		s.stamp(edition.Found{Name: "old/film"}, edition.Found{Name: "other"}, edition.Found{Name: "new/film", Content: edition.Content{Kind: edition.Unhashed, Size: 11}})
		f.expect(files{"new page": "moved"})
		if f.Status().Lacking != 1 {
			s.Errorf("%+v", f.Status())
		}
		s.put(files{"new/film": "a long film"})
		f.expect(files{"new/film": "a long film", "new page": "moved"})
		f.expectBin("other=dropped")
		if _, err := os.Stat(filepath.Join(f.Folder, "old")); err == nil || s.first.requests.Load() != 3 {
			s.Errorf("it has asked %d times, and the old folder gives %v", s.first.requests.Load(), err)
		}
	})
}

func TestADoubtfulPathStays(t *testing.T) {
	onStage(t, func(s *stage) {
		f := s.follower("")
		s.put(files{"a": "old"})
		s.put(files{"a": "later", "d/b": "only later"})
		s.change(func(h *edition.Holder) {
			h.Scan(edition.Scan{Replaced: true, Found: []edition.Found{{Name: "a", Content: s.first.keep("old")}, {Name: "d/b"}}})
		})
		for range 2 {
			f.expect(files{"a": "later", "d/b": "only later"})
			if f.Status().Lacking != 0 {
				s.Errorf("%+v", f.Status())
			}
			f.stop()
			must(s, os.Remove(filepath.Join(f.Folder, recordFile)))
			f.start()
		}
		if _, has := f.Has("d/b"); !has {
			s.Error("without its record, it cannot give the file back")
		}
	})
}

func TestAnEditionThatIsOlderThanTheCopySetsNoPathBack(t *testing.T) {
	for what, ends := range map[string]func(*stage, *follower, edition.Holder) files{
		"a merge": func(s *stage, _ *follower, later edition.Holder) files {
			s.change(func(h *edition.Holder) { must(s, h.Merge(later.Edition().Since(h.Edition().Vector()))) })
			return files{"edited": "2", "new": "1", "same": "3"}
		},
		"giving up": func(s *stage, f *follower, _ edition.Holder) files {
			f.Follow(s.holder.Edition(), 0, f.Status().Ahead...)
			return files{"edited": "1", "withdrawn": "1", "same": "3"}
		},
	} {
		onStage(t, func(s *stage) {
			f := s.follower("")
			s.put(files{"edited": "1", "withdrawn": "1", "same": "1"})
			old := s.holder
			without := s.delete("edited")
			s.put(files{"edited": "2", "new": "1"}, "withdrawn")
			later := s.holder
			s.holder = old
			s.holder.Begin(edition.Run{2})
			f.restart()
			s.put(files{"same": "3"})
			if names := f.AheadNames(); !slices.Equal(names, []string{"edited", "new", "withdrawn"}) {
				s.Errorf("%q are ahead", names)
			}
			f.expect(files{"edited": "2", "new": "1", "same": "3"})
			if status := f.Status(); status.Lacking != 3 || !status.Ahead.Covers(later.Edition().Vector()...) {
				s.Errorf("%+v", status)
			}
			f.expect(ends(s, f, later))
			if status := f.Status(); status.Lacking != 0 || status.Ahead != nil {
				s.Errorf("after %s: %+v", what, status)
			}
			if what == "a merge" {
				s.expectPast(without, files{"withdrawn": "1", "same": "1"})
			}
		})
	}
}

func TestAFollowerMendsItsOwnCopy(t *testing.T) {
	onStage(t, func(s *stage) {
		site := files{"edited": "1", "d/removed": "2", "touched": "3"}
		f := s.follower("")
		s.put(site)
		write(s, f.Folder, files{"edited": "x", "touched": "3"})
		must(s, os.RemoveAll(filepath.Join(f.Folder, "d")))
		for name, want := range map[string]error{"edited": fs.ErrNotExist, "d/removed": fs.ErrNotExist, "touched": nil} {
			f.stop()
			file, err := f.Open(name, sha256.Sum256([]byte(site[name])))
			file.Close()
			if !errors.Is(err, want) {
				s.Errorf("%s is opened with %v", name, err)
			}
		}
		f.start()
		f.expect(site)
		if len(f.Changed()) != 1 {
			s.Errorf("%q are set aside", f.Changed())
		}
		write(s, f.Folder, files{"edited": "y"})
		site["new"] = "4"
		s.putNow(site)
		f.expect(site)
		for _, lost := range []string{"touched", "."} {
			must(s, os.RemoveAll(filepath.Join(f.Folder, lost)))
			time.Sleep(2 * defaultPoll)
			f.expect(site)
		}
	})
}

func TestWorkFollowsTheChange(t *testing.T) {
	long.Test(t)
	onStage(t, func(s *stage) {
		site := files{}
		for i := range 2000 {
			site[fmt.Sprint(i%40, "/", i)] = ""
		}
		f := s.follower("")
		f.swept = 10
		f.restart()
		s.put(site)
		before, err := os.Stat(filepath.Join(f.Folder, recordFile))
		must(s, err)
		allocations := testing.AllocsPerRun(1, func() {
			s.putNow(files{"7/7": fmt.Sprint(rand.Int())})
			synctest.Wait()
		})
		after, err := os.Stat(filepath.Join(f.Folder, recordFile))
		must(s, err)
		if !os.SameFile(before, after) || after.Size()-before.Size() > 400 || allocations > 2000 {
			s.Errorf("two edits take the record from %d to %d bytes, and one takes %v allocations", before.Size(), after.Size(), allocations)
		}
	})
}

func TestAFollowerReachesEveryGoalThroughBreaksAndRestarts(t *testing.T) {
	long.Test(t)
	names := []string{"a", "b", "a/c", "a/d", "b/e/f", "g"}
	for seed := range uint64(12) {
		onStage(t, func(s *stage) {
			random := rand.New(rand.NewPCG(seed, 0))
			var requests atomic.Uint64
			s.first.answer("", func(w http.ResponseWriter, r *http.Request) bool {
				n := requests.Add(1) + seed
				time.Sleep(time.Duration(n%3) * time.Second)
				if n%11 == 0 {
					panic(http.ErrAbortHandler)
				}
				return n%13 == 0 && away(w, r)
			})
			f, site, times := s.follower(""), files{}, map[time.Time]files{}
			for range 40 {
				name, changed := names[random.IntN(len(names))], files{}
				var deleted []string
				for other := range site {
					if strings.HasPrefix(other+"/", name+"/") || strings.HasPrefix(name, other+"/") {
						delete(site, other)
						deleted = append(deleted, other)
					}
				}
				if random.IntN(4) > 0 {
					site[name] = noise(byte(random.IntN(3)), []int{0, 9, 2 * chunkSize, partSize + 9}[random.IntN(4)])
					changed[name], deleted = site[name], slices.DeleteFunc(deleted, func(other string) bool { return other == name })
				}
				s.putNow(changed, deleted...)
				switch random.IntN(8) {
				case 0:
					f.restart()
				case 1:
					time.Sleep(10 * time.Minute)
					f.expect(site)
					times[time.Now().Add(-time.Minute)] = maps.Clone(site)
				}
				time.Sleep(time.Duration(1+random.IntN(2000)) * time.Millisecond)
			}
			time.Sleep(10 * time.Minute)
			f.expect(site)
			if f.Status().Lacking > 0 || len(f.Changed()) > 0 || len(read(s, filepath.Join(f.Folder, partsFolder))) > 0 {
				s.Errorf("seed %d leaves %+v, with %q set aside", seed, f.Status(), f.Changed())
			}
			for at, had := range times {
				s.expectPast(at, had)
			}
		})
	}
}

// Links send short transfers first, and so these pass readers' downloads of the same file.
func TestEachPieceOfAnEditHasAConnectionOfItsOwn(t *testing.T) {
	long.Test(t)
	onStage(t, func(s *stage) {
		f := s.follower("")
		s.put(files{"a": noise(1, lanes*partSize)})
		var dials atomic.Int64
		counted := Source{Name: "counted", Dial: func(ctx context.Context) (net.Conn, error) {
			dials.Add(1)
			return s.first.Dial(ctx)
		}}
		f.Sources([]Source{counted})
		s.first.answer("", func(http.ResponseWriter, *http.Request) bool { time.Sleep(time.Second); return false })
		s.putNow(files{"a": noise(2, lanes*partSize)})
		time.Sleep(2*time.Second + time.Second/2) // for the hashes of the pieces, and for those
		f.expect(files{"a": noise(2, lanes*partSize)})
		if dials.Load() != lanes {
			s.Errorf("it has dialled %d times", dials.Load())
		}
	})
}
