package e2e

import (
	"bufio"
	"errors"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"lanternwick.org/wick/internal/access/control"
	"lanternwick.org/wick/internal/harness/knownbug"
	"lanternwick.org/wick/internal/harness/localmesh"
)

func TestTheFirstHolderMayStopAsSoonAsAnotherIsRetired(t *testing.T) {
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

// oldDiskWithSignedText returns a first holder that is set back, and where its follower has a text that names its author.
func oldDiskWithSignedText(t *testing.T) (e *essays, first *localmesh.Router, copied string) {
	w, first, _ := newRing(t, 6)
	second := w.mesh[2]
	e = w.publishEssays(first)
	e.put("signed.md", "---\nauthor: Ada Quill\n---\n")
	w.run(first, "allow", filepath.Join(e.folder, "signed.md"))
	copied = filepath.Join(e.invite(first, second), "signed.md")
	w.inStep(first, second)
	putBack := w.copyDisk(first)
	e.put("later.txt", "Later")
	w.inStep(first, second)
	first.Kill()
	w.check(os.Remove(filepath.Join(e.folder, "later.txt")))
	putBack()
	w.check(first.Await(w.ctx, func(s control.Status) bool {
		return slices.ContainsFunc(s.Problems, func(p string) bool { return strings.Contains(p, "are older than") })
	}))
	return e, first, copied
}

func TestAnUndoOnAnOldDiskReachesTheFollowerOrSaysHowItCan(t *testing.T) {
	e, first, copied := oldDiskWithSignedText(t)
	e.fails(first, "may go on serving", "allow", "--undo", filepath.Join(e.folder, "signed.md"))
	time.Sleep(10 * time.Second)
	_, missing := os.Stat(copied)

	e.run(first, "mirror", e.main, e.folder)
	e.run(first, "confirm", e.folder)
	e.inStep(first, e.mesh[2])
	if _, err := os.Stat(copied); err == nil {
		t.Error("the follower has the text after all that was advised")
	}
	if _, err := os.Stat(filepath.Join(filepath.Dir(copied), "later.txt")); err != nil {
		t.Error(err)
	}
	var breach error
	if missing == nil {
		breach = errors.New("the follower kept the text until the folder was confirmed")
	}
	knownbug.Expect(t, "undo-on-old-disk-never-reaches-follower", breach)
}
