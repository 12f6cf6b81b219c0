package e2e

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"lanternwick.org/wick/internal/access/control"
	"lanternwick.org/wick/internal/harness/long"
)

func TestATakeoverPublishesNoFileOfTheFollowersMember(t *testing.T) {
	long.Test(t)
	inVirtualTime(t, func(t testing.TB) {
		w, first, reader := newRing(t, 6)
		second := w.mesh[2]
		e := w.publishEssays(first)
		more := w.TempDir()
		w.write(filepath.Join(more, "lamps.txt"), "On port 81")
		w.run(first, "serve", "essays", "81", more)
		diary := filepath.Join(e.invite(first, second), "diary.txt")
		w.inStep(first, second)
		w.write(diary, "A friend's own")
		keys := filepath.Join(w.TempDir(), "keys")
		w.run(first, "keys", "remove", keys, "--key-file", keys+".key")
		first.Kill()

		w.says(w.said(second, "rekey", "essays", "--keys", keys, "--key-file", keys+".key"), "diary.txt", "site resume")
		w.reads(reader, e.main+":81", "lamps.txt", "On port 81")
		if got, err := reader.Get(w.ctx, "socks5h", "http://"+e.main+"/diary.txt"); err == nil {
			t.Fatalf("readers get %q", got)
		}
		w.check(os.Remove(diary))
		w.run(second, "block", "resume", "essays")
		w.reads(reader, e.main, "lamps.txt", "On lamps")
	})
}

func TestATakeoverPublishesNoCopyThatIsOutOfDate(t *testing.T) {
	long.Test(t)
	w, first, reader := newRing(t, 6)
	second := w.mesh[2]
	e := w.publishEssays(first)
	e.invite(first, second)
	w.inStep(first, second)
	phrase := w.keysToPaper(first)
	second.Kill()
	claims := w.status(first).Claims
	e.put("lamps.txt", "Second edition")
	w.check(reader.Await(w.ctx, func(s control.Status) bool { return s.Claims > claims }))
	first.Kill()

	w.check(second.Start(w.ctx))
	w.says(w.answer(w.terminal(second), "wick rekey essays --phrase", phrase), "out of date", "site resume")
	if got, err := reader.Get(w.ctx, "socks5h", "http://"+e.main+"/lamps.txt"); err == nil {
		t.Fatalf("readers get %q", got)
	}
	w.run(second, "block", "resume", "essays")
	w.reads(reader, e.main, "lamps.txt", "On lamps")
}

func TestADownloadOutlastsChangesToTheBlocksOtherFolders(t *testing.T) {
	long.Test(t)
	inVirtualTime(t, func(t testing.TB) {
		w, first, reader := newRing(t, 6)
		e := w.publishEssays(first)
		film := strings.Repeat("a long film ", 4<<20)
		e.put("film.bin", film)
		e.reads(reader, e.main, "lamps.txt", "On lamps")
		conn, err := reader.Dial(w.ctx, "tcp", e.main, 80)
		w.check(err)
		defer conn.Close()
		fmt.Fprint(conn, "GET /film.bin HTTP/1.1\r\nHost: wick\r\n\r\n")
		reply, err := http.ReadResponse(bufio.NewReader(conn), nil)
		w.check(err)
		defer reply.Body.Close()

		w.run(first, "serve", "essays", "79", w.TempDir())
		w.run(first, "unserve", "essays", "79")
		if got, err := io.ReadAll(reply.Body); err != nil || !bytes.Equal(got, []byte(film)) {
			t.Errorf("%d of %d bytes have come: %v", len(got), len(film), err)
		}
	})
}
