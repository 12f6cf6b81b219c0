//go:build unix

package mirror

import (
	"errors"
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
