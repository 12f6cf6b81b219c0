package e2e

import (
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"lanternwick.org/wick/internal/access/inbox"
	"lanternwick.org/wick/internal/harness/long"
)

func TestADeliveryOutlivesEveryChangeOfItsInbox(t *testing.T) {
	long.Test(t)
	long := strings.Repeat("x", 5000)
	for what, change := range map[string]func(*office){
		"a move": func(o *office) {
			o.folder += "-spring"
			o.run(o.editor, "inbox", o.folder, "--as", "submissions")
		},
		"a lower limit": func(o *office) { o.run(o.editor, "inbox", o.folder, "--max-size", "1kB") },
		"a closing": func(o *office) {
			o.run(o.editor, "unpublish", o.folder)
			o.check(o.second.Start(o.ctx))
			time.Sleep(10 * time.Minute)
			o.shows(o.second, "status", "yet to be sent on")
			o.second.Kill()
			o.run(o.editor, "inbox", o.folder, "--as", "submissions")
		},
	} {
		t.Run(what, func(t *testing.T) {
			inVirtualTime(t, func(t testing.TB) {
				o := newOffice(t)
				o.addSecond()
				o.editor.Kill()
				o.run(o.writer, "send", o.write("a.txt", long), o.link)
				o.shows(o.second, "status", "keeps 1 sealed file")
				o.second.Kill()
				o.check(o.editor.Start(o.ctx))
				o.run(o.editor, "holder", "remove", "submissions", "second")
				change(o)
				o.check(o.second.Start(o.ctx))
				o.expectFiles(6*time.Hour, "a.txt="+long)
			})
		})
	}
}

func TestNoJoiningStrandsADelivery(t *testing.T) {
	long.Test(t)
	inVirtualTime(t, func(t testing.TB) {
		o := newOffice(t)
		invitation := o.run(o.editor, "holder", "invite", "submissions")
		o.run(o.second, "holder", "join", invitation, o.kept)
		other := o.mesh[4]
		o.run(other, "inbox", o.folder+"-other", "--as", "other")
		o.editor.Kill()
		o.run(o.writer, "send", o.write("a.txt", "one"), o.link)
		o.says(o.second, 1, "join with that folder", "holder", "join", invitation, o.kept+"-new")
		o.run(o.second, "block", "forget", "kept")
		o.says(o.second, 1, "for another inbox", "holder", "join", o.run(other, "holder", "invite", "other"), o.kept)
	})
}

func TestAnOldDiskSendsNoCancelledFile(t *testing.T) {
	long.Test(t)
	inVirtualTime(t, func(t testing.TB) {
		o := newOffice(t)
		o.editor.Kill()
		o.says(o.writer, 1, "waits in the outbox", "send", o.write("diary.txt", "secret"), o.link)
		number := strings.Fields(o.run(o.writer, "outbox"))[0]
		o.says(o.writer, 1, "waits in the outbox", "send", o.write("novel.txt", "one"), o.link)
		box, image := filepath.Join(o.writer.Dir, "outbox"), t.TempDir()
		o.check(os.CopyFS(image, os.DirFS(box)))
		state := filepath.Join(o.writer.Dir, "state.json")
		before, err := os.ReadFile(state)
		o.check(err)
		o.run(o.writer, "outbox", "--cancel", number)
		time.Sleep(time.Minute)
		o.writer.Kill()
		o.check(os.RemoveAll(box))
		o.check(os.CopyFS(box, os.DirFS(image)))
		o.check(os.WriteFile(state, before, 0o600))
		o.check(o.editor.Start(o.ctx))
		o.check(o.writer.Start(o.ctx))
		time.Sleep(30 * time.Minute)
		o.expectFiles(time.Hour, "novel.txt=one")
	})
}

func TestAnInboxIsNotForgottenWhileASecondRouterTakesDeliveries(t *testing.T) {
	long.Test(t)
	inVirtualTime(t, func(t testing.TB) {
		o := newOffice(t)
		o.addSecond()
		o.says(o.editor, 1, "that nobody collects", "site", "forget", "submissions")
		o.run(o.editor, "unpublish", "submissions")
		o.run(o.editor, "site", "forget", "submissions")
	})
}

func TestASecondRouterTakesDeliveriesForAReopenedInbox(t *testing.T) {
	long.Test(t)
	inVirtualTime(t, func(t testing.TB) {
		o := newOffice(t)
		o.addSecond()
		o.run(o.editor, "unpublish", o.folder)
		o.run(o.editor, "inbox", o.folder, "--as", "submissions")
		time.Sleep(20 * time.Second)
		o.editor.Kill()
		o.run(o.writer, "send", o.write("a.txt", "one"), o.link)
	})
}

func TestASecondRouterTakesDeliveriesForAnInboxThatMovedWhileItWasOff(t *testing.T) {
	long.Test(t)
	inVirtualTime(t, func(t testing.TB) {
		o := newOffice(t)
		o.addSecond()
		o.second.Kill()
		o.run(o.editor, "inbox", o.folder+"-spring", "--as", "submissions")
		time.Sleep(time.Minute)
		o.editor.Kill()
		o.check(o.second.Start(o.ctx))
		time.Sleep(time.Minute)
		o.check(o.post(o.writer.Browser("http"), "a.txt", []byte("one")))
	})
}

func TestASecondRouterTakesNothingForAnInboxThatMovedAndClosedWhileItWasOff(t *testing.T) {
	long.Test(t)
	inVirtualTime(t, func(t testing.TB) {
		o := newOffice(t)
		o.addSecond()
		o.second.Kill()
		o.run(o.editor, "inbox", o.folder+"-spring", "--as", "submissions")
		o.run(o.editor, "serve", "submissions", "81", "127.0.0.1:9") // so that the site stays
		o.run(o.editor, "unpublish", o.folder+"-spring")
		time.Sleep(time.Minute)
		o.editor.Kill()
		o.check(o.second.Start(o.ctx))
		time.Sleep(time.Minute)
		if o.post(o.writer.Browser("http"), "a.txt", []byte("one")) == nil {
			t.Error("it has taken a delivery")
		}
	})
}

func TestAKeptConnectionBringsASecondRouterNoFormBesideTheFirst(t *testing.T) {
	long.Test(t)
	inVirtualTime(t, func(t testing.TB) {
		o := newOffice(t)
		o.addSecond()
		o.editor.Kill()
		time.Sleep(time.Minute)
		browser := o.writer.Browser("socks5h")
		browser.Transport.(*http.Transport).DisableKeepAlives = false
		o.check(o.post(browser, "a.txt", []byte("one")))
		o.check(o.editor.Start(o.ctx))
		time.Sleep(30 * time.Second)
		_ = o.post(browser, "b.txt", []byte("two")) // a browser would send it again
		if kept, err := inbox.NewSpool(inbox.Machine, o.kept).List(); len(kept) != 1 {
			t.Errorf("the second router has taken %d: %v", len(kept), err)
		}
	})
}

func TestAnInboxLeavesAnothersDeliveriesAlone(t *testing.T) {
	long.Test(t)
	inVirtualTime(t, func(t testing.TB) {
		o := newOffice(t)
		o.addSecond()
		o.editor.Kill()
		time.Sleep(time.Minute)
		o.check(o.post(o.writer.Browser("http"), "a.txt", []byte("one")))
		moved := o.kept + "-moved"
		o.check(os.CopyFS(moved, os.DirFS(o.kept)))
		o.run(o.writer, "inbox", moved)
		time.Sleep(time.Minute)
		if kept, err := inbox.NewSpool(inbox.Machine, moved).Uncollected(); len(kept) != 1 {
			t.Errorf("%d wait: %v", len(kept), err)
		}
		o.tells(o.writer, "deliveries for another inbox", "status")
	})
}

func TestAClosingThatIsGivenUpLeavesTheSecondRouterTakingDeliveries(t *testing.T) {
	long.Test(t)
	inVirtualTime(t, func(t testing.TB) {
		o := newOffice(t)
		o.addSecond()
		if got, err := o.editor.CollectLast(o.ctx, "submissions", o.status(o.editor).Blocks[0].Holders[0].Name); err != nil || got.Trouble != "" {
			t.Fatal(got, err)
		}
		time.Sleep(70 * time.Second)
		o.editor.Kill()
		time.Sleep(time.Minute)
		o.check(o.post(o.writer.Browser("http"), "a.txt", []byte("one")))
	})
}

func TestAFullSecondRouterLeavesSendersToAnother(t *testing.T) {
	long.Test(t)
	inVirtualTime(t, func(t testing.TB) {
		o := newOffice(t, "--room", "64kB")
		o.addSecond()
		o.run(o.mesh[2], "holder", "join", o.run(o.editor, "holder", "invite", "submissions", "cellar"), o.kept+"-too")
		o.editor.Kill()
		time.Sleep(time.Minute)
		fill := func(kept string) string { return o.write(kept+"/.wick-deliveries/other", strings.Repeat("x", 64000)) }
		send := func(code int, words string) {
			for _, writer := range o.mesh[3:] {
				o.says(writer, code, words, "send", o.write("a.txt", time.Now().String()), o.link)
			}
		}
		for _, kept := range []string{"kept", "kept-too"} {
			o.check(os.MkdirAll(filepath.Join(filepath.Dir(o.kept), kept, ".wick-deliveries"), 0o700))
			filler := fill(kept)
			send(0, "Delivered")
			o.check(os.Remove(filler))
			time.Sleep(70 * time.Second)
		}
		fill("kept")
		fill("kept-too")
		send(1, "is full")
	})
}

func TestACancelledFileGoesNoFurtherOnASlowLine(t *testing.T) {
	long.Test(t)
	inVirtualTime(t, func(t testing.TB) {
		o := newOffice(t)
		o.run(o.writer, "set", "limit_mbit", "0.2")
		wrong, sent := o.write("wrong.txt", string(film(1, 250_000))), make(chan error)
		go func() {
			_, err := o.writer.Wick(o.ctx, "send", "--allow", wrong, o.link)
			sent <- err
		}()
		time.Sleep(3 * time.Second)
		o.run(o.writer, "outbox", "--cancel", strings.Fields(o.run(o.writer, "outbox"))[0])
		cancelled := time.Now()
		if err := <-sent; err == nil || time.Since(cancelled) > 3*time.Second {
			t.Errorf("%v later, the command that waited ends with %v", time.Since(cancelled), err)
		}
		time.Sleep(2 * time.Minute)
		o.expectFiles(0)
	})
}

func TestARestoredInboxOpensOnlyOnceItWouldGetEveryDelivery(t *testing.T) {
	long.Test(t)
	inVirtualTime(t, func(t testing.TB) {
		o := newOffice(t)
		laptop := o.mesh[4]
		backup, key := filepath.Join(t.TempDir(), "backup"), filepath.Join(t.TempDir(), "key")
		o.run(o.editor, "backup", backup, "--key-file", key)
		o.addSecond() // of which the backup knows nothing
		o.editor.Kill()
		o.check(os.RemoveAll(o.folder))
		o.says(laptop, 0, "wick rekey submissions", "restore", backup, "--key-file", key, "--resume")
		o.run(o.writer, "send", o.write("a.txt", "one"), o.link)
		o.says(laptop, 1, "wick rekey submissions", "inbox", o.folder, "--as", "submissions")
		o.says(laptop, 1, "wick rekey submissions", "site", "resume", "submissions")
		o.shows(laptop, "status", `wick\s+rekey\s+submissions`, `inbox\), paused`)
		o.run(laptop, "rekey", "submissions")
		o.run(laptop, "inbox", o.folder, "--as", "submissions")
		o.expectFiles(6*time.Hour, "a.txt=one")
	})
}
