package fetch

import (
	"io"
	"slices"
	"testing"
	"testing/synctest"

	"lanternwick.org/wick/internal/access/control"
	"lanternwick.org/wick/internal/harness/knownbug"
)

func TestAProgramsOtherHolderIsFoundHoweverLate(t *testing.T) {
	var breach error
	synctest.Test(t, func(*testing.T) {
		s := &script{piece: 1, replies: slices.Concat([]reply{gone("")}, slices.Repeat([]reply{{end: control.ErrUnreachable}}, 7), []reply{whole(anEmptyAnswer)})}
		conn := Follow(s.dial(0))
		_, _ = io.WriteString(conn, aGet)
		_, breach = io.ReadAll(conn)
	})
	knownbug.Expect(t, "leftover-502s-and-503s", breach)
}

func TestSeveralRangesOfAFolderAreTakenOver(t *testing.T) {
	parts := func(boundary string) string {
		return sized("Wick-Resumable: 1\r\nContent-Type: multipart/byteranges; boundary="+boundary+"\r\n", "--"+boundary+"\r\n\r\n"+film)
	}
	var breach error
	synctest.Test(t, func(*testing.T) {
		s := &script{piece: 1, replies: []reply{gone(without(3, parts("a"))), whole(parts("b"))}}
		conn := Follow(s.dial(0))
		_, _ = io.WriteString(conn, aGet)
		_, breach = io.ReadAll(conn)
	})
	knownbug.Expect(t, "several-ranges-are-not-taken-over", breach)
}
