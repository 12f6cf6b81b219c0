package fetch

import (
	"io"
	"slices"
	"testing"
	"testing/synctest"

	"lanternwick.org/wick/internal/access/control"
	"lanternwick.org/wick/internal/harness/knownbug"
)

func afterALateSearch(t *testing.T, had string) (err error) {
	synctest.Test(t, func(*testing.T) {
		s := &script{piece: 1, replies: slices.Concat([]reply{gone(had)}, slices.Repeat([]reply{{end: control.ErrUnreachable}}, 7), []reply{whole(sized("", film))})}
		conn := Follow(s.dial(0))
		_, _ = io.WriteString(conn, aGet)
		_, err = io.ReadAll(conn)
	})
	return err
}

func TestAProgramsOtherHolderIsFoundHoweverLate(t *testing.T) {
	if err := afterALateSearch(t, ""); err != nil {
		t.Error(err)
	}
}

func TestAProgramsLateHolderFinishesAnAnswerThatHasBegun(t *testing.T) {
	knownbug.Expect(t, "late-holder-finishes-no-answer", afterALateSearch(t, without(3, sized("", film))))
}
