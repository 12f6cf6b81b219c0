package e2e

import (
	"bufio"
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"lanternwick.org/wick/internal/access/control"
	"lanternwick.org/wick/internal/disk"
	"lanternwick.org/wick/internal/harness/localmesh"
	"lanternwick.org/wick/internal/harness/long"
)

// essays is a published folder.
type essays struct {
	*world
	folder string
	main   string // its link's host name
}

func (w *world) write(path, text string) {
	w.Helper()
	w.check(os.MkdirAll(filepath.Dir(path), 0o700))
	w.check(os.WriteFile(path, []byte(text), 0o600))
}

func hostIn(link string) string { return strings.Split(strings.TrimPrefix(link, "http://"), "/")[0] }

func (w *world) publishEssays(owner *localmesh.Router, flags ...string) *essays {
	w.Helper()
	e := &essays{world: w, folder: filepath.Join(w.TempDir(), "essays")}
	e.put("lamps.txt", "On lamps")
	e.main = hostIn(w.run(owner, append([]string{"publish", e.folder}, flags...)...))
	return e
}

func (e *essays) put(name, text string) { e.write(filepath.Join(e.folder, name), text) }

// invite makes a router a holder, and returns the folder of its copy.
func (e *essays) invite(first, second *localmesh.Router) string {
	e.Helper()
	folder := filepath.Join(e.TempDir(), "essays")
	e.run(second, "holder", "join", e.run(first, "holder", "invite", "essays", second.Name), folder)
	return folder
}

// reads expects a file at the first try. An empty text stands for a file that must not be found.
func (w *world) reads(reader *localmesh.Router, host, name, want string) {
	w.Helper()
	got, err := reader.Forgetful().Get(w.ctx, "socks5h", "http://"+host+"/"+name)
	if missing := err != nil && strings.HasPrefix(err.Error(), "404"); string(got) != want || err != nil && (want != "" || !missing) {
		w.Fatalf("%s is %q, %v; want %q", name, got, err, want)
	}
}

// opensNothing expects that no link reaches any holder. Holders ignore them, so it can only wait a while.
func (w *world) opensNothing(reader *localmesh.Router, hosts ...string) {
	w.Helper()
	ctx, cancel := context.WithTimeout(w.ctx, 3*time.Second)
	defer cancel()
	var all sync.WaitGroup
	for _, host := range slices.Repeat(hosts, 4) { // each visit picks a holder at random
		all.Go(func() {
			if _, err := reader.Ping(ctx, host); err == nil {
				w.Errorf("%s still opens the site", host)
			}
		})
	}
	all.Wait()
}

// inStep waits until a first holder says so of the followers.
func (w *world) inStep(first *localmesh.Router, followers ...*localmesh.Router) {
	w.Helper()
	w.check(first.Await(w.ctx, func(s control.Status) bool {
		return !slices.ContainsFunc(followers, func(r *localmesh.Router) bool {
			return !slices.ContainsFunc(s.Blocks[0].Holders, func(h control.Holder) bool { return h.Name == r.Name && h.InStep })
		})
	}))
}

func (w *world) fails(r *localmesh.Router, want string, args ...string) {
	w.Helper()
	if _, err := r.Wick(w.ctx, args...); err == nil || !strings.Contains(err.Error(), want) {
		w.Fatalf("wick %v: %v; want %q", args, err, want)
	}
}

func TestAFollowerServesWhatTheFirstHolderDid(t *testing.T) {
	long.Test(t)
	w, first, reader := newRing(t, 6)
	second := w.mesh[2]
	e := w.publishEssays(first)
	e.put("draft.txt", "Not yet")
	e.put("kept.txt", "As written")
	ada := w.run(first, "link", "add", "essays", "ada")
	copied := e.invite(first, second)

	w.write(filepath.Join(copied, "kept.txt"), "A friend's edit")
	w.write(filepath.Join(copied, "diary.txt"), "A friend's own")
	e.put("lamps.txt", "On lamps, again")
	e.put("new/wicks.txt", "On wicks")
	w.check(os.Remove(filepath.Join(e.folder, "draft.txt")))
	ben := w.run(first, "link", "add", "essays", "ben")
	w.run(first, "link", "remove", "essays", "ada")
	w.inStep(first, second)
	w.fails(second, "follows another", "link", "add", "essays", "eve")
	first.Kill()

	for name, want := range map[string]string{"lamps.txt": "On lamps, again", "new/wicks.txt": "On wicks", "kept.txt": "As written", "draft.txt": "", "diary.txt": ""} {
		w.reads(reader, ben, name, want)
	}
	w.opensNothing(reader, ada)
	status, err := second.Status(w.ctx)
	w.check(err)
	if aside := status.Follows[0].SetAside; len(aside) != 1 {
		t.Fatalf("set aside: %v", aside)
	} else if edit, err := os.ReadFile(filepath.Join(copied, aside[0])); string(edit) != "A friend's edit" {
		t.Errorf("the edit is now %q, %v", edit, err)
	}
}

func TestAMirrorSaysThatTheFirstRouterMayHaveLaterFiles(t *testing.T) {
	long.Test(t)
	inVirtualTime(t, func(t testing.TB) {
		w, first, reader := newRing(t, 6)
		e, copied := w.publishEssays(first), w.TempDir()
		e.invite(first, w.mesh[2])
		w.inStep(first, w.mesh[2])
		w.tells(reader, "is up to date", "mirror", e.main, copied)
		first.Kill()
		e.put("lamps.txt", "Written while the router is off")
		time.Sleep(time.Minute)
		(&office{world: w}).says(reader, 4, "is complete, but may be out of date", "mirror", e.main, copied)
	})
}

func TestAReturningFollowerCatchesUpBeforeItAnswers(t *testing.T) {
	long.Test(t)
	inVirtualTime(t, func(t testing.TB) {
		w, first, reader := newRing(t, 7)
		second, third := w.mesh[2], w.mesh[5]
		e := w.publishEssays(first)
		ada, ben := w.run(first, "link", "add", "essays", "ada"), w.run(first, "link", "add", "essays", "ben")
		e.invite(first, second)
		e.invite(first, third)
		w.inStep(first, second, third)

		second.Kill()
		e.put("lamps.txt", "Second edition")
		cy := w.run(first, "link", "add", "essays", "cy")
		w.inStep(first, third)
		first.Kill()
		w.check(second.Start(w.ctx))
		for alone := false; !alone; {
			w.reads(reader, ben, "lamps.txt", "Second edition")
			status, err := second.Status(w.ctx)
			w.check(err)
			alone = status.Follows[0].Step == control.Away
		}
		third.Kill()
		w.reads(reader, cy, "lamps.txt", "Second edition")

		// With no holder up, only the mesh can tell it of a revocation.
		w.check(first.Start(w.ctx))
		w.check(first.AwaitReachable(w.ctx, e.main))
		w.inStep(first, second)
		second.Kill()
		w.run(first, "link", "remove", "essays", "ada")
		first.Kill()
		w.check(second.Start(w.ctx))
		w.reads(reader, ben, "lamps.txt", "Second edition")
		w.opensNothing(reader, ada)
	})
}

func TestRevokingReachesAHolderFromABackup(t *testing.T) {
	long.Test(t)
	w, first, reader := newRing(t, 6)
	second := w.mesh[2]
	e := w.publishEssays(first)
	w.run(first, "serve", "essays", "7", w.serveTCP(func(conn tcpConn) { _, _ = io.Copy(conn, conn) }))
	ada, ben := w.run(first, "link", "add", "essays", "ada"), w.run(first, "link", "add", "essays", "ben")
	w.copyBlocks(first, second)
	w.keysToPaper(first)
	w.run(first, "unserve", "essays", "7")
	w.check(second.AwaitReachable(w.ctx, e.main))
	first.Kill()
	open := w.dial(w.forward(reader, ada, "7"))
	if !w.echoes(open) {
		t.Fatal("the second holder does not answer")
	}
	w.check(first.Start(w.ctx))
	w.check(first.AwaitReachable(w.ctx, e.main))
	w.run(first, "link", "remove", "essays", "ada")
	first.Kill()
	for w.echoes(open) { // until the news has spread
		w.check(w.ctx.Err())
	}
	w.reads(reader, ben, "lamps.txt", "On lamps")
	w.opensNothing(reader, ada)
}

func TestRetiringAHolderKeepsTheOthers(t *testing.T) {
	long.Test(t)
	inVirtualTime(t, func(t testing.TB) {
		w, first, reader := newRing(t, 7)
		second, third := w.mesh[2], w.mesh[5]
		e := w.publishEssays(first, "--public")
		invitation := w.run(first, "holder", "invite", "essays", second.Name)
		w.run(second, "holder", "join", invitation, filepath.Join(w.TempDir(), "essays"))
		w.fails(third, "already used", "holder", "join", invitation, w.TempDir())
		e.invite(first, third)

		w.run(first, "holder", "remove", "essays", second.Name)
		e.put("lamps.txt", "After the parting")
		w.inStep(first, third)
		w.check(second.Await(w.ctx, func(s control.Status) bool { return s.Blocks[0].Superseded }))
		first.Kill()
		for range 8 {
			w.reads(reader, e.main, "lamps.txt", "After the parting")
		}
	})
}

func TestRetiringAHolderKeepsTheFirstHoldersConnections(t *testing.T) {
	long.Test(t)
	inVirtualTime(t, func(t testing.TB) {
		w, first, reader := newRing(t, 6)
		second := w.mesh[2]
		e := w.publishEssays(first)
		w.run(first, "serve", "essays", "7", w.serveTCP(func(conn tcpConn) { _, _ = io.Copy(conn, conn) }))
		film := strings.Repeat("a frame ", 4<<20)
		e.put("film.txt", film)
		dial := func(port uint16) net.Conn {
			conn, err := reader.Dial(w.ctx, "tcp", e.main, port)
			w.check(err)
			t.Cleanup(conn.Abort)
			return conn
		}
		chat, download := dial(7), dial(80)
		_, _ = io.WriteString(download, "GET /film.txt HTTP/1.0\r\n\r\n") // the read fails too
		_, err := io.ReadFull(download, make([]byte, 1))
		w.check(err)
		kept := dial(80)
		answers := bufio.NewReader(kept)
		ask := func() {
			_, _ = io.WriteString(kept, "HEAD /lamps.txt HTTP/1.1\r\nHost: a\r\n\r\n") // the read fails too
			answer, err := http.ReadResponse(answers, &http.Request{Method: http.MethodHead})
			w.check(err)
			w.check(answer.Body.Close())
		}
		ask()
		e.invite(first, second)

		w.run(first, "holder", "remove", "essays", second.Name)
		ask()
		w.check(second.Await(w.ctx, func(s control.Status) bool { return s.Blocks[0].Superseded }))
		if got, err := io.ReadAll(download); err != nil || !strings.HasSuffix(string(got), film) {
			t.Errorf("the download has %d bytes and %v", len(got), err)
		}
		if !w.echoes(chat) {
			t.Error("the conversation has ended")
		}
	})
}

func TestRetiringAHolderKeepsAnotherFollowersConnections(t *testing.T) {
	long.Test(t)
	inVirtualTime(t, func(t testing.TB) {
		w, first, reader := newRing(t, 7)
		stays, retired := w.mesh[2], w.mesh[5]
		e := w.publishEssays(first)
		film := strings.Repeat("a frame ", 3<<20)
		e.put("film.txt", film)
		e.invite(first, stays)
		w.run(stays, "serve", "essays", "7", w.serveTCP(func(conn tcpConn) { _, _ = io.Copy(conn, conn) }))
		dial := func(port uint16) net.Conn {
			conn, err := reader.Dial(w.ctx, "tcp", e.main, port)
			w.check(err)
			t.Cleanup(conn.Abort)
			return conn
		}
		chat := dial(7)
		downloads := make([]net.Conn, 6) // each picks a holder at random
		for i := range downloads {
			downloads[i] = dial(80)
			_, _ = io.WriteString(downloads[i], "GET /film.txt HTTP/1.0\r\n\r\n") // the read fails too
			_, err := io.ReadFull(downloads[i], make([]byte, 1))
			w.check(err)
		}
		e.invite(first, retired)
		tag := func() string {
			conn := dial(80)
			_, _ = io.WriteString(conn, "HEAD /film.txt HTTP/1.0\r\n\r\n") // the read fails too
			answer, err := http.ReadResponse(bufio.NewReader(conn), &http.Request{Method: http.MethodHead})
			w.check(err)
			w.check(answer.Body.Close())
			return answer.Header.Get("ETag")
		}
		before := tag()

		w.run(first, "holder", "remove", "essays", retired.Name)
		w.check(retired.Await(w.ctx, func(s control.Status) bool { return s.Blocks[0].Superseded }))
		if !w.echoes(chat) {
			t.Error("the conversation has ended")
		}
		for _, download := range downloads {
			if got, err := io.ReadAll(download); err != nil || !strings.HasSuffix(string(got), film) {
				t.Errorf("a download has %d bytes and %v", len(got), err)
			}
		}
		for range 6 { // or no holder could finish a download that began before
			if after := tag(); after != before || after == "" {
				t.Errorf("the tag was %s, and is %s", before, after)
			}
		}
	})
}

func TestAFollowerPassesOnTheVisitorsOfAProgram(t *testing.T) {
	long.Test(t)
	inVirtualTime(t, func(t testing.TB) {
		w, first, reader := newRing(t, 6)
		second := w.mesh[2]
		e := w.publishEssays(first)
		s := w.newSite(0)
		w.run(first, "serve", "essays", "80", s.Listener.Addr().String(), "--at", "2")
		s.host = "2." + e.main
		e.invite(first, second)
		for range 8 {
			w.fetch(reader.Forgetful(), s)
		}
		w.run(second, "serve", "essays", "80", s.Listener.Addr().String(), "--at", "2")
		w.run(first, "unpublish", e.folder)
		w.inStep(first, second)
		first.Kill()
		w.fetch(reader, s)
		if got, err := reader.Forgetful().Get(w.ctx, "socks5h", "http://"+e.main+"/lamps.txt"); err == nil {
			t.Errorf("the unpublished folder gives %q", got)
		}
	})
}

func TestOnlyTheFirstHolderSaysThatAPortIsClosed(t *testing.T) {
	long.Test(t)
	inVirtualTime(t, func(t testing.TB) {
		w, first, reader := newRing(t, 7)
		e := w.publishEssays(first)
		e.invite(first, w.mesh[2])
		e.invite(first, w.mesh[5])
		echo := w.serveTCP(func(conn tcpConn) { _, _ = io.Copy(conn, conn) })
		visit := func(port uint16) (visits *sync.WaitGroup) {
			visits = new(sync.WaitGroup)
			for range 8 { // each picks a holder at random
				visits.Go(func() {
					if conn, err := reader.Dial(w.ctx, "tcp", e.main, port); err != nil || !w.echoes(conn) {
						t.Errorf("port %d does not answer: %v", port, err)
					} else {
						conn.Close()
					}
				})
			}
			return visits
		}
		w.run(first, "serve", "essays", "7", echo)
		visit(7).Wait() // before the followers have heard of it
		if _, err := reader.Dial(w.ctx, "tcp", e.main, 8); !errors.Is(err, control.ErrRefused) {
			t.Errorf("a closed port gives %v", err)
		}

		first.Kill()
		waiting := visit(7)
		w.reads(reader, e.main, "lamps.txt", "On lamps")
		w.check(first.Start(w.ctx))
		waiting.Wait()
	})
}

// copyDisk stops a router to copy its directory, and returns what puts that copy back.
func (w *world) copyDisk(r *localmesh.Router) (putBack func()) {
	old := w.TempDir()
	r.Kill()
	w.tool("cp", "-a", r.Dir+"/.", old)
	w.check(r.Start(w.ctx))
	w.check(r.Await(w.ctx, func(s control.Status) bool { return s.CaughtUp }))
	return func() {
		r.Kill()
		w.check(os.RemoveAll(r.Dir))
		w.tool("cp", "-a", old, r.Dir)
		w.check(r.Start(w.ctx))
	}
}

// losePages stops a router, and has its friends lose its sealed copy.
func (w *world) losePages(of *localmesh.Router) {
	of.Kill()
	for _, r := range w.mesh {
		w.check(os.RemoveAll(filepath.Join(r.Dir, "sealed")))
	}
}

func TestAnOldDiskBringsBackNothingThatWasWithdrawn(t *testing.T) {
	long.Test(t)
	for refusal, pagesLost := range map[string]bool{"already used this invitation": false, "invitation was withdrawn": true} {
		inVirtualTimeAs(t, refusal, func(t testing.TB) {
			w, first, reader := newRing(t, 7)
			second, stranger := w.mesh[2], w.mesh[5]
			e := w.publishEssays(first)
			w.run(first, "serve", "essays", "7", w.serveTCP(func(conn tcpConn) { _, _ = io.Copy(conn, conn) }))
			withdrawn, used := w.run(first, "holder", "invite", "essays", "cellar"), w.run(first, "holder", "invite", "essays", "attic")
			putBack := w.copyDisk(first)
			w.check(first.AwaitReachable(w.ctx, e.main))
			w.run(first, "holder", "remove", "essays", "cellar")
			w.run(second, "holder", "join", used, filepath.Join(w.TempDir(), "essays"))
			w.run(first, "unserve", "essays", "7")
			w.run(first, "friend", "remove", w.mesh[1].Name)
			second.Kill()
			if pagesLost { // so that only the mesh's notices tell the old disk
				w.losePages(first)
			}

			putBack()
			// The second router might have the port, so the reader may not be told yet that it is closed.
			if conn, err := reader.Dial(w.ctx, "tcp", e.main, 7); !errors.Is(err, control.ErrRefused) && !errors.Is(err, control.ErrUnreachable) {
				t.Errorf("while the second router is off, the closed port gives %v, %v", conn, err)
			}
			w.fails(stranger, "invitation was withdrawn", "holder", "join", withdrawn, w.TempDir(), "--wait", "3s")
			fresh := filepath.Join(w.TempDir(), "copy")
			w.fails(stranger, refusal, "holder", "join", used, fresh, "--wait", "3s")
			if _, err := os.Stat(fresh); err == nil && !pagesLost { // without an answer, the router keeps trying
				t.Error("a refused invitation has left its folder")
			}
			if friends := w.run(first, "friend", "list"); slices.ContainsFunc(w.status(first).Friends, func(f control.Friend) bool { return f.Name == w.mesh[1].Name }) {
				t.Errorf("the removed friend is back: %s", friends)
			}

			// The router that did use its invitation goes on following.
			e.put("lamps.txt", "After the return")
			w.check(second.Start(w.ctx))
			w.check(first.Await(w.ctx, func(s control.Status) bool { return len(s.Blocks[0].Holders) == 1 && s.Blocks[0].Holders[0].InStep }))
			if conn, err := reader.Dial(w.ctx, "tcp", e.main, 7); !errors.Is(err, control.ErrRefused) {
				t.Errorf("the closed port gives %v, %v", conn, err)
			}
			first.Kill()
			w.reads(reader, e.main, "lamps.txt", "After the return")
		})
	}
}

func TestAFollowerHasEachFolderUntilItIsTakenDown(t *testing.T) {
	long.Test(t)
	inVirtualTime(t, func(t testing.TB) {
		w, first, reader := newRing(t, 6)
		second := w.mesh[2]
		e := w.publishEssays(first)
		for _, port := range []string{"81", "82"} {
			folder := w.TempDir()
			w.write(filepath.Join(folder, "lamps.txt"), "On port "+port)
			w.run(first, "serve", "essays", port, folder)
		}
		e.invite(first, second)
		w.inStep(first, second)
		second.Kill()
		w.run(first, "unserve", "essays", "81")
		first.Kill()

		w.check(second.Start(w.ctx))
		w.reads(reader, e.main, "lamps.txt", "On lamps")
		w.reads(reader, e.main+":82", "lamps.txt", "On port 82")
		ctx, cancel := context.WithTimeout(w.ctx, 3*time.Second)
		defer cancel()
		if got, err := reader.Forgetful().Get(ctx, "socks5h", "http://"+e.main+":81/lamps.txt"); err == nil {
			t.Errorf("the folder that was taken down gives %q", got)
		}
	})
}

func TestAFollowerThatHasMissedAChangeServesOnlyIfItsMemberSaysSo(t *testing.T) {
	long.Test(t)
	inVirtualTime(t, func(t testing.TB) {
		w, first, reader := newRing(t, 6)
		second := w.mesh[2]
		e := w.publishEssays(first)
		e.invite(first, second)
		w.inStep(first, second)
		second.Kill()
		claims := w.status(first).Claims
		e.put("lamps.txt", "Second edition")
		w.check(reader.Await(w.ctx, func(s control.Status) bool { return s.Claims > claims }))
		first.Kill()

		w.check(second.Start(w.ctx))
		w.check(second.Await(w.ctx, func(s control.Status) bool {
			return len(s.Follows) > 0 && s.Follows[0].OutOfDate && !s.Follows[0].Serving
		}))
		ctx, cancel := context.WithTimeout(w.ctx, 3*time.Second)
		defer cancel()
		if got, err := reader.Forgetful().Get(ctx, "socks5h", "http://"+e.main+"/lamps.txt"); err == nil {
			t.Errorf("the reader gets %q", got)
		}
		if b := w.status(second).Blocks[0]; b.Reachable || b.Services[0].Trouble == "" {
			t.Errorf("the status has %+v", b)
		}
		w.run(second, "confirm", "essays")
		w.reads(reader, e.main, "lamps.txt", "On lamps")
		w.check(second.Await(w.ctx, func(s control.Status) bool { return s.Blocks[0].Reachable }))
	})
}

func TestAFollowerOnAnOldDiskDoesNotServeAlone(t *testing.T) {
	long.Test(t)
	w, first, reader := newRing(t, 6)
	second := w.mesh[2]
	e := w.publishEssays(first)
	e.invite(first, second)
	w.inStep(first, second)
	putBack := w.copyDisk(second)
	first.Kill()
	putBack()
	w.check(second.Await(w.ctx, func(s control.Status) bool { return len(s.Follows) > 0 && s.Follows[0].OutOfDate }))
	w.check(first.Start(w.ctx))
	w.check(second.Await(w.ctx, func(s control.Status) bool { return s.Follows[0].InStep }))
	first.Kill()
	w.reads(reader, e.main, "lamps.txt", "On lamps")

	// A new mode is no old disk, where the file system can tell them apart.
	dir, err := os.Open(second.Dir)
	w.check(err)
	defer dir.Close()
	if footing, _ := disk.FootingOf(dir); footing.Born == 0 {
		return
	}
	second.Kill()
	w.tool("chmod", "-R", "u+r", second.Dir)
	w.check(second.Start(w.ctx))
	w.reads(reader, e.main, "lamps.txt", "On lamps")
}

func TestAFollowerAnswersForNoAddressThatItHasNotHeardOf(t *testing.T) {
	long.Test(t)
	inVirtualTime(t, func(t testing.TB) {
		w, first, reader := newRing(t, 6)
		second := w.mesh[2]
		e := w.publishEssays(first)
		e.invite(first, second)
		w.inStep(first, second)
		// A follower cannot tell an unused address from one that the first holder has just given a site.
		for range 6 {
			w.reads(reader, "7."+e.main, "lamps.txt", "On lamps")
		}
		first.Kill()
		w.reads(reader, e.main, "lamps.txt", "On lamps")
		ctx, cancel := context.WithTimeout(w.ctx, 3*time.Second)
		defer cancel()
		if got, err := reader.Forgetful().Get(ctx, "socks5h", "http://7."+e.main+"/lamps.txt"); err == nil {
			t.Errorf("address 7 gives %q", got)
		}
	})
}

func TestAnEditOnADiskFromBeforeTheFirstInvitationReachesTheFollower(t *testing.T) {
	long.Test(t)
	inVirtualTime(t, func(t testing.TB) {
		w, first, _ := newRing(t, 6)
		second := w.mesh[2]
		e := w.publishEssays(first)
		putBack := w.copyDisk(first)
		copied := e.invite(first, second)
		w.inStep(first, second)
		second.Kill()
		w.losePages(first) // so that nothing tells the old disk of its follower
		putBack()
		w.check(first.AwaitReachable(w.ctx, e.main))
		e.put("lamps.txt", "On lamps, again")
		w.check(second.Start(w.ctx))
		w.check(second.Await(w.ctx, func(control.Status) bool {
			text, _ := os.ReadFile(filepath.Join(copied, "lamps.txt"))
			return string(text) == "On lamps, again"
		}))
	})
}

func TestACopyStaysInItsPlaceWhileOtherPortsComeAndGo(t *testing.T) {
	long.Test(t)
	inVirtualTime(t, func(t testing.TB) {
		w, first, reader := newRing(t, 7)
		second, third := w.mesh[2], w.mesh[5]
		e := w.publishEssays(first)
		copied := e.invite(first, second)
		stays := func(name string, change ...string) {
			t.Helper()
			before, err := os.Stat(filepath.Join(copied, name))
			w.check(err)
			w.run(first, change...)
			w.inStep(first, second)
			if after, err := os.Stat(filepath.Join(copied, name)); err != nil || !os.SameFile(before, after) {
				t.Fatalf("after %v, %s has moved: %v", change, name, err)
			}
		}
		lower := w.TempDir()
		w.write(filepath.Join(lower, "wicks.txt"), "On wicks")
		stays("lamps.txt", "serve", "essays", "70", lower)
		stays(".wick-ports/70-0/wicks.txt", "unserve", "essays", "80")
		e.invite(first, third)
		first.Kill()
		second.Kill()
		w.reads(reader, e.main+":70", "wicks.txt", "On wicks")
	})
}

func TestAMirrorIntoThePublishedFolderBringsBackWhatIsLostAndUndoesNoEdit(t *testing.T) {
	long.Test(t)
	inVirtualTime(t, func(t testing.TB) {
		w, first, _ := newRing(t, 6)
		second := w.mesh[2]
		e := w.publishEssays(first, "--list")
		e.put("wicks.txt", "On wicks")
		e.put("oil.txt", "Oil")
		e.invite(first, second)
		e.put("oil.txt", "On oil")
		w.inStep(first, second)
		first.Kill()
		w.check(os.Rename(e.folder, e.folder+".lost"))
		e.put("lamps.txt", "Lamps")
		e.put("oil.txt", "Oil")
		w.check(first.Start(w.ctx))
		w.check(first.Await(w.ctx, func(s control.Status) bool {
			return len(s.Problems) > 0 && len(s.Blocks[0].Holders) > 0 && s.Blocks[0].Holders[0].Step != control.Away
		}))
		for _, err := first.Wick(w.ctx, "mirror", e.main, e.folder); err != nil; _, err = first.Wick(w.ctx, "mirror", e.main, e.folder) {
			t.Log(err) // on a slow machine it stops waiting for the follower's list
			w.check(w.ctx.Err())
		}
		for name, want := range map[string]string{"lamps.txt": "Lamps", "wicks.txt": "On wicks", "oil.txt": "On oil"} {
			if got, err := os.ReadFile(filepath.Join(e.folder, name)); string(got) != want {
				t.Errorf("%s is %q, %v; want %q", name, got, err, want)
			}
		}
	})
}

func TestConfirmingOneFolderOfAnOldDiskServesNoOther(t *testing.T) {
	long.Test(t)
	inVirtualTime(t, func(t testing.TB) {
		w, first, reader := newRing(t, 6)
		second := w.mesh[2]
		e := w.publishEssays(first)
		withdrawn := filepath.Join(w.TempDir(), "letter.txt")
		w.write(withdrawn, "To be withdrawn")
		w.run(first, "serve", "essays", "81", filepath.Dir(withdrawn))
		e.invite(first, second)
		w.inStep(first, second)
		second.Kill()
		putBack := w.copyDisk(first)
		w.write(withdrawn, "Withdrawn")
		time.Sleep(20 * time.Second)
		first.Kill()
		w.write(withdrawn, "To be withdrawn")
		putBack()
		w.check(first.Await(w.ctx, func(s control.Status) bool { return s.Blocks[0].LacksChanges }))
		w.fails(first, "wick confirm essays", "confirm", e.folder)
		w.run(first, "confirm", "essays")
		w.reads(reader, e.main+":81", "letter.txt", "To be withdrawn")
	})
}
