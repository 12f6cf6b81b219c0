package fetch

import (
	"errors"
	"io"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"lanternwick.org/wick/internal/harness/knownbug"
	"lanternwick.org/wick/internal/stream"
	"lanternwick.org/wick/internal/web/takeover"
)

func afterALateSearch(t *testing.T, had string) (err error) {
	synctest.Test(t, func(*testing.T) {
		s := &script{piece: 1, replies: slices.Concat([]reply{gone(had)}, slices.Repeat([]reply{{end: errNobody}}, 7), []reply{whole(sized("", film))})}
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

func TestAHolderOnAFullLineFinishesTheSameAnswerHoweverSlowly(t *testing.T) {
	const answer = "HTTP/1.1 200 OK\r\n\r\n" + film
	var err error
	synctest.Test(t, func(*testing.T) {
		s := &script{replies: []reply{{without(10, answer), takeover.ErrMissing}, whole(answer)}, piece: 7}
		own := &missed{scripted: s.dial(0), silence: 7 * time.Second}
		own.other = &lagging{scripted: s.dial(1), due: time.Now().Add(28 * time.Second)}
		conn := Follow(own)
		_, _ = io.WriteString(conn, aGet)
		_, err = io.ReadAll(conn)
	})
	if err != nil && !errors.Is(err, stream.ErrReset) {
		t.Fatal(err)
	}
	knownbug.Expect(t, "slow-holder-finishes-no-answer", err)
}
