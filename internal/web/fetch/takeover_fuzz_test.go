package fetch

import (
	"io"
	"testing"
	"testing/synctest"
)

func FuzzAnotherHoldersAnswer(f *testing.F) {
	file := fileFields(film)
	first := sized(file, film)
	f.Add(partOf(file, film, 16, 26), "", byte(3))
	f.Add(without(4, partOf(file, film, 16, 26)), partOf(file, film, 22, 26), byte(0))
	f.Add(partOf(file, film, 15, 26), first, byte(200))
	f.Fuzz(func(t *testing.T, second, third string, piece byte) {
		synctest.Test(t, func(t *testing.T) {
			s := &script{replies: []reply{gone(without(10, first)), gone(second), whole(third)}, piece: 1 + int(piece)}
			conn := Follow(s.dial(0))
			_, _ = io.WriteString(conn, aGet)
			if got, err := io.ReadAll(conn); (err == nil || len(got) >= len(first)) && string(got) != first {
				t.Errorf("the program has %q and %v", got, err)
			}
		})
	})
}
