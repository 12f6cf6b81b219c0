//go:build unix

package mirror

import (
	"errors"
	"fmt"
	"testing"

	"lanternwick.org/wick/internal/harness/knownbug"
)

func TestAnOverwrittenFileIsKeptUntilConfirmed(t *testing.T) {
	var breach error
	onStage(t, func(s *stage) {
		f := s.follower("")
		s.put(files{"a": "1", "b": "2", "c": "3"})
		s.put(files{"a": "rubbish"})
		if f.skip(BinDays + 2); f.Bin().Files == 0 {
			breach = errors.New("the last copy is erased")
		}
	})
	knownbug.Expect(t, "overwritten-file-passes-for-an-edit", breach)
}

func TestEveryVersionOfABusyFileIsKept(t *testing.T) {
	s := newScene(t, files{"log": bulk("0", 1)})
	s.sync(s.mirror())
	var breach error
	for i := range 6 {
		write(t, s.site.Path, files{"log": bulk(fmt.Sprint(i+1), 1)})
		if got, _ := s.cramped(11 << 19).Sync(t.Context()); got.Erased > 0 {
			breach = errors.New("a version is erased")
		}
	}
	knownbug.Expect(t, "busy-file-loses-versions", breach)
}
