package fetch

import (
	"errors"
	"io"
	"testing"
	"testing/synctest"

	"lanternwick.org/wick/internal/core/session"
)

func TestNoSecondHolderGetsARequestThatItsServiceWantsOnce(t *testing.T) {
	for _, begun := range []string{"", without(3, sized("", film))} {
		synctest.Test(t, func(t *testing.T) {
			s := &script{replies: []reply{gone(begun), whole(sized("", film))}, piece: 1 << 20, repetition: session.Nowhere}
			conn := Follow(s.dial(0))
			_, _ = io.WriteString(conn, aGet)
			if got, err := io.ReadAll(conn); string(got) != begun || !errors.Is(err, session.ErrGone) || len(s.streams) != 1 {
				t.Errorf("the program has %q and %v, from %d streams", got, err, len(s.streams))
			}
		})
	}
}
