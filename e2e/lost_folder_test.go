package e2e

import (
	"bufio"
	"fmt"
	"io"
	"net/http"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"lanternwick.org/wick/internal/access/control"
	"lanternwick.org/wick/internal/harness/long"
)

func TestAMemberReadsANewSiteFromItsFollowerOnceTheFolderIsGone(t *testing.T) {
	long.Test(t)
	inVirtualTime(t, func(t testing.TB) {
		w, first, _ := newRing(t, 6)
		second := w.mesh[2]
		e := w.publishEssays(first)
		e.invite(first, second)
		w.check(os.RemoveAll(e.folder))
		w.check(second.Await(w.ctx, func(s control.Status) bool { return s.Follows[0].Step == control.Behind }))
		for range 4 {
			w.reads(first, e.main, "lamps.txt", "On lamps")
		}
	})
}

func TestAFollowerServesALostFolderUntilItsMemberConfirms(t *testing.T) {
	long.Test(t)
	inVirtualTime(t, func(t testing.TB) {
		w, first, reader := newRing(t, 6)
		second := w.mesh[2]
		e := w.publishEssays(first)
		e.put("wicks.txt", "On wicks")
		ask := func(conn io.ReadWriter) (int, error) {
			fmt.Fprint(conn, "HEAD /lamps.txt HTTP/1.1\r\nHost: wick\r\n\r\n")
			reply, err := http.ReadResponse(bufio.NewReader(conn), &http.Request{Method: http.MethodHead})
			if err != nil {
				return 0, err
			}
			return reply.StatusCode, reply.Body.Close()
		}
		kept, err := reader.Dial(w.ctx, "tcp", e.main, 80) // to the first holder, since there is no other yet
		w.check(err)
		defer kept.Close()
		_, err = ask(kept)
		w.check(err)
		e.invite(first, second)
		w.inStep(first, second)

		// That is what a mount point looks like without its disk.
		w.check(os.Rename(e.folder, e.folder+"-away"))
		w.check(os.Mkdir(e.folder, 0o700))
		w.check(second.Await(w.ctx, func(s control.Status) bool { return !s.Follows[0].InStep && s.Follows[0].Step == control.Behind }))
		if !slices.ContainsFunc(w.status(first).Problems, func(p string) bool { return strings.Contains(p, "wick confirm") }) {
			t.Errorf("the problems are %q", w.status(first).Problems)
		}
		for range 4 {
			w.reads(reader, e.main, "lamps.txt", "On lamps")
			w.reads(first, e.main, "wicks.txt", "On wicks")
		}
		if status, err := ask(kept); err == nil && status != http.StatusOK {
			t.Errorf("an open connection to the first holder gets status %d", status)
		}

		w.fails(second, "follows another", "confirm", "essays")
		w.fails(first, "is not published", "confirm", e.folder+"-away")
		w.run(first, "confirm", e.folder)
		w.inStep(first, second)
		first.Kill()
		w.reads(reader, e.main, "lamps.txt", "")
	})
}

// Heralds pass over a holder that has been late, so every pick may lead to the other for a while.
func TestAHolderWithoutItsDiskEndsNoRequestWhileAnotherIsSlow(t *testing.T) {
	long.Test(t)
	t.Parallel()
	for _, name := range []string{"the first holder", "the follower"} {
		inVirtualTimeAs(t, name, func(t testing.TB) {
			w, first, reader := newRing(t, 6)
			slow := w.mesh[2]
			e := w.publishEssays(first)
			folder, copied := e.folder, e.invite(first, slow)
			w.inStep(first, slow)
			if name == "the follower" {
				slow, folder = first, copied
			}
			kept := make([]*viewer, 8) // each picks a holder at random
			for i := range kept {
				conn, err := reader.Dial(w.ctx, "tcp", e.main, 80)
				w.check(err)
				defer conn.Abort()
				kept[i] = &viewer{w, conn, bufio.NewReader(conn)}
			}
			time.Sleep(3 * time.Second)

			w.check(os.Rename(folder, folder+"-away"))
			w.write(folder, "") // in which no copy can begin anew
			cutOff(slow, 8*time.Second)
			for _, v := range kept {
				v.ask("/lamps.txt")
			}
			w.reads(reader, e.main, "lamps.txt", "On lamps")
			for _, v := range kept {
				v.gets([]byte("On lamps"), v.begin(0))
			}

			inMemory(slow).CutOff(true)
			w.check(os.Remove(folder))
			w.check(os.Rename(folder+"-away", folder))
			w.reads(reader, e.main, "lamps.txt", "On lamps")
		})
	}
}
