package e2e

import (
	"bufio"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"lanternwick.org/wick/internal/access/control"
	"lanternwick.org/wick/internal/harness/long"
)

func TestTheFirstHolderMayStopAsSoonAsAnotherIsRetired(t *testing.T) {
	long.Test(t)
	w, first, reader := newRing(t, 7)
	stays, retired := w.mesh[2], w.mesh[5]
	e := w.publishEssays(first)
	e.invite(first, stays)
	e.invite(first, retired)
	w.inStep(first, stays)
	w.run(first, "holder", "remove", "essays", retired.Name)
	first.Kill()
	w.reads(reader, e.main, "lamps.txt", "On lamps")
}

func TestUnlistingAgainKeepsTheTagsAndTheFollower(t *testing.T) {
	long.Test(t)
	w, first, reader := newRing(t, 6)
	second := w.mesh[2]
	e := w.publishEssays(first)
	e.invite(first, second)
	w.inStep(first, second)
	tag := func() string {
		conn, err := reader.Dial(w.ctx, "tcp", e.main, 80)
		w.check(err)
		defer conn.Abort()
		_, _ = io.WriteString(conn, "HEAD /lamps.txt HTTP/1.0\r\n\r\n") // the read fails too
		answer, err := http.ReadResponse(bufio.NewReader(conn), &http.Request{Method: http.MethodHead})
		w.check(err)
		w.check(answer.Body.Close())
		return answer.Header.Get("ETag")
	}
	before := tag()
	w.run(first, "claim", "essays", "--unlisted")
	if after := tag(); after != before || after == "" {
		t.Fatalf("the tag was %s, and is %s", before, after)
	}
	first.Kill()
	w.reads(reader, e.main, "lamps.txt", "On lamps")
	if after := tag(); after != before {
		t.Errorf("the tag was %s, and the follower's is %s", before, after)
	}
}

func TestAnUndoOnAnOldDiskReachesTheFollower(t *testing.T) {
	long.Test(t)
	for _, lost := range []string{"nothing of it", "a later version", "the file and the agreement"} {
		t.Run(lost, func(t *testing.T) {
			inVirtualTime(t, func(t testing.TB) {
				w, first, reader := newRing(t, 6)
				second := w.mesh[2]
				e := w.publishEssays(first)
				signed := filepath.Join(e.folder, "signed.md")
				sign := func(text string) {
					e.put("signed.md", "---\nauthor: Ada Quill\n---\n"+text)
					w.run(first, "allow", signed)
				}
				if lost != "the file and the agreement" {
					sign("")
				}
				copied := e.invite(first, second)
				w.inStep(first, second)
				putBack := w.copyDisk(first)
				if e.put("later.txt", "Later"); lost != "nothing of it" {
					sign("Later")
				}
				w.inStep(first, second)
				first.Kill()
				w.check(os.Remove(filepath.Join(e.folder, "later.txt")))
				if lost == "a later version" {
					e.put("signed.md", "---\nauthor: Ada Quill\n---\n")
				}
				putBack()
				w.check(first.Await(w.ctx, func(s control.Status) bool {
					return slices.ContainsFunc(s.Problems, func(p string) bool { return strings.Contains(p, "are older than") })
				}))

				w.run(first, "allow", "--undo", signed)
				w.inStep(first, second)
				first.Kill()
				if got, err := reader.Get(w.ctx, "socks5h", "http://"+e.main+"/signed.md"); err == nil {
					t.Errorf("readers get %q from %s", got, copied)
				}
				w.reads(reader, e.main, "later.txt", "Later")
			})
		})
	}
}
