//go:build unix

package mirror

import (
	"crypto/sha256"
	"io"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"lanternwick.org/wick/internal/access/filelist"
	"lanternwick.org/wick/internal/core/edition"
)

// holdBack returns a follower with some files that hears of later editions only by the test.
func (s *stage) holdBack(content files) *follower {
	f := s.follower("")
	s.put(content)
	f.away = true
	return f
}

func (s *stage) next(content files, deleted ...string) edition.Edition {
	s.putNow(content, deleted...)
	return s.holder.Edition()
}

func (f *follower) holds(name, text string) bool {
	synctest.Wait()
	return f.Holds(filelist.Entry{Name: name, Size: int64(len(text)), Sum: sha256.Sum256([]byte(text))})
}

func (f *follower) expectNothingUnfinished() {
	f.stage.Helper()
	synctest.Wait()
	if left, _ := os.ReadDir(filepath.Join(f.Folder, partsFolder)); len(left) > 0 {
		f.stage.Errorf("%d unfinished files are left", len(left))
	}
}

func TestAStagedFileTakesItsNameOnlyWithItsEditionAndIsFetchedOnce(t *testing.T) {
	for _, size := range []int{5, 2 * chunkSize, partSize + 5} {
		onStage(t, func(s *stage) {
			before, after := files{"a": noise(1, size), "gone": "1"}, files{"a": noise(2, size), "new/b": "2"}
			f := s.holdBack(before)
			later := s.next(after, "gone")
			f.Stage([]edition.Edition{later})
			time.Sleep(time.Minute)
			f.expect(before)
			if names, _ := f.OutOfStep(9); !f.holds("a", after["a"]) || !f.holds("new/b", "2") || !slices.Contains(names, "gone") {
				s.Fatalf("it has not staged all, or takes only %q to be out of step", names)
			}
			file, err := f.Open("a", sha256.Sum256([]byte(after["a"])))
			if err != nil {
				s.Fatal(err)
			}
			defer file.Close()
			if text, _ := io.ReadAll(file); string(text) != after["a"] {
				s.Errorf("the staged file has %.20q", text)
			}
			asked := s.first.requests.Load()
			f.Follow(later, 0)
			f.Stage(nil)
			time.Sleep(time.Second)
			f.expect(after)
			f.expectNothingUnfinished()
			if again := s.first.requests.Load() - asked; again > 0 {
				s.Errorf("it has asked %d times more", again)
			}
		})
	}
}

func TestAnEarlierVersionIsStagedIfTheLatestCannotBeHad(t *testing.T) {
	onStage(t, func(s *stage) {
		f := s.holdBack(files{"a": "1"})
		second, third := s.next(files{"a": "2"}), s.next(files{"a": "lost"})
		s.first.contents.Delete(filelist.Sum(sha256.Sum256([]byte("lost"))).String())
		f.Stage([]edition.Edition{second, third})
		time.Sleep(time.Hour)
		if !f.holds("a", "2") || f.holds("a", "lost") || s.first.requests.Load() > 20 {
			s.Errorf("after %d requests it is %+v", s.first.requests.Load(), f.Status())
		}
		s.first.keep("lost")
		s.first.Epoch = "back"
		if f.Sources([]Source{s.first.Source}); !f.holds("a", "lost") {
			s.Error("it has not asked again")
		}
	})
}

func TestAStagedFileThatNoEditionWantsAnyMoreIsRemoved(t *testing.T) {
	onStage(t, func(s *stage) {
		f := s.holdBack(files{"a": "1"})
		s.first.answer("film", s.silence)
		f.Follow(s.next(files{"film": "which keeps the pass going"}), 0)
		f.Stage([]edition.Edition{s.next(files{"a": "passing"})})
		if !f.holds("a", "passing") {
			s.Fatal("it has not staged the file")
		}
		f.Follow(s.next(files{"a": "last"}), 0)
		f.Stage(nil)
		f.expect(files{"a": "last"})
		if f.expectNothingUnfinished(); f.holds("a", "passing") {
			s.Error("it still counts on the file")
		}
	})
}
