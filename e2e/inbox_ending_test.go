package e2e

import (
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"lanternwick.org/wick/internal/harness/knownbug"
	"lanternwick.org/wick/internal/harness/long"
)

// newOfficeWithADeliveryWaiting leaves the editor's router off, and a.txt on the second.
func newOfficeWithADeliveryWaiting(t testing.TB) *office {
	o := newOffice(t)
	o.addSecond()
	o.editor.Kill()
	o.run(o.writer, "send", o.write("a.txt", "one"), o.link)
	return o
}

func TestAClosedInboxIsNeverServed(t *testing.T) {
	long.Test(t)
	inVirtualTime(t, func(t testing.TB) {
		o := newOffice(t)
		o.run(o.writer, "send", o.write("a.txt", "one"), o.link)
		o.says(o.editor, 0, `"wick inbox FOLDER --as submissions"`, "unpublish", o.folder)
		o.says(o.editor, 1, "an inbox's folder", "publish", o.folder, "--as", "submissions")

		site := filepath.Join(filepath.Dir(o.folder), "site")
		o.check(os.Mkdir(site, 0o700))
		o.write("site/page.txt", "a page")
		link := o.run(o.editor, "publish", site)
		o.check(os.Rename(o.folder, filepath.Join(site, "old")))
		time.Sleep(time.Minute)
		_, err := o.writer.Get(o.ctx, "http", link+"page.txt")
		o.check(err)
		if got, err := o.writer.Get(o.ctx, "http", link+"old/a.txt"); err == nil {
			t.Errorf("a reader gets %q", got)
		}
	})
}

func TestClosingAnInboxCollectsFirstOrSaysWhatMayRemain(t *testing.T) {
	long.Test(t)
	inVirtualTime(t, func(t testing.TB) {
		o := newOfficeWithADeliveryWaiting(t)
		o.second.Kill()
		o.check(o.editor.Start(o.ctx))
		o.says(o.editor, 0, "Deliveries may remain", "unserve", "submissions", "80")
		o.run(o.editor, "inbox", o.folder, "--as", "submissions")
		o.write("kept/.wick-deliveries/"+strings.Repeat("1", 64), "damaged")
		o.check(o.second.Start(o.ctx))
		o.says(o.editor, 0, "has 1 sealed file that cannot be opened", "unpublish", "submissions")
		o.expectFiles(0, "a.txt=one")
	})
}

func TestASecondRouterThatGivesAnInboxUpTellsOfItsDeliveries(t *testing.T) {
	long.Test(t)
	inVirtualTime(t, func(t testing.TB) {
		o := newOfficeWithADeliveryWaiting(t)
		o.says(o.second, 0, "it has 1 sealed file", "site", "give-up", "kept")
	})
}

func TestUnlistingAnInboxCollectsFirstOrSaysWhatMayRemain(t *testing.T) {
	long.Test(t)
	inVirtualTime(t, func(t testing.TB) {
		o := newOffice(t)
		o.run(o.editor, "claim", "submissions", "--public")
		o.addSecond()
		o.editor.Kill()
		o.run(o.writer, "send", o.write("a.txt", "one"), o.link)
		o.second.Kill()
		o.check(o.editor.Start(o.ctx))
		o.says(o.editor, 0, "Deliveries may remain", "claim", "submissions", "--unlisted")
		o.check(o.second.Start(o.ctx))
		o.expectFiles(6*time.Hour, "a.txt=one")
	})
}

func TestASecondRouterThatTakesAnInboxOverOpensWhatItHasKept(t *testing.T) {
	long.Test(t)
	inVirtualTime(t, func(t testing.TB) {
		o := newOfficeWithADeliveryWaiting(t)
		o.recoverOn(o.second)
		o.says(o.second, 0, "has kept 1 sealed file", "rekey", "kept")
		o.folder = o.kept
		o.run(o.second, "inbox", o.kept, "--as", "kept")
		o.expectFiles(time.Minute, "a.txt=one")
	})
}

func TestARestoredInboxTellsOfItsOldSecondRouter(t *testing.T) {
	long.Test(t)
	inVirtualTime(t, func(t testing.TB) {
		o := newOfficeWithADeliveryWaiting(t)
		o.copyBlocks(o.editor, o.mesh[4])
		o.says(o.mesh[4], 0, "deliveries may remain there", "rekey", "submissions")
	})
}

func TestARecoveredInboxTellsOfItsOldSecondRouter(t *testing.T) {
	long.Test(t)
	inVirtualTime(t, func(t testing.TB) {
		o := newOfficeWithADeliveryWaiting(t)
		o.recoverOn(o.mesh[2])
		o.says(o.editor, 0, "deliveries may remain there", "inbox", o.folder, "--as", "submissions")
	})
}

func TestAClosedInboxCountsAsOneThatRefuses(t *testing.T) {
	long.Test(t)
	inVirtualTime(t, func(t testing.TB) {
		w, editor, writer := newPair(t)
		o := &office{world: w, folder: filepath.Join(filepath.Dir(editor.Dir), "submissions")}
		w.ctx = t.Context()
		link := o.run(editor, "inbox", o.folder)
		o.run(editor, "unpublish", o.folder)
		o.says(writer, 1, "waits in the outbox", "send", o.write("a.txt", "one"), link)
		for began := time.Now(); time.Since(began) < 2*time.Hour; time.Sleep(10 * time.Second) {
			notes, _ := filepath.Glob(filepath.Join(writer.Dir, "outbox", "*.note"))
			if note, _ := os.ReadFile(notes[0]); strings.Contains(string(note), `"reached"`) {
				return
			}
		}
		t.Error("no retry is counted, so they never slow down")
	})
}

func TestASenderCannotTellWhetherTheFirstRouterIsOn(t *testing.T) {
	long.Test(t)
	inVirtualTime(t, func(t testing.TB) {
		o := newOffice(t)
		o.addSecond()
		probe := func() string {
			request, _ := http.NewRequestWithContext(o.ctx, http.MethodPut, o.link+"deliveries/"+strings.Repeat("1", 64), strings.NewReader("junk"))
			answer, err := o.writer.Browser("socks5h").Do(request)
			o.check(err)
			answer.Body.Close()
			return answer.Status
		}
		on := probe()
		o.editor.Kill()
		o.run(o.writer, "send", o.write("a.txt", "one"), o.link)
		if off := probe(); off != on {
			t.Errorf("junk gets %s while it is on, and %s while it is off", on, off)
		}
	})
}

func TestAnInboxIsFullOnBothRoutersOrNeither(t *testing.T) {
	long.Test(t)
	var breach error
	inVirtualTime(t, func(t testing.TB) {
		o := newOffice(t, "--room", "4kB")
		o.addSecond()
		o.write("submissions/clutter", strings.Repeat("x", 4000))
		o.says(o.writer, 1, "is full", "send", o.write("a.txt", "one"), o.link)
		o.editor.Kill()
		if _, err := o.writer.Wick(o.ctx, "send", o.write("a.txt", "one"), o.link); err == nil {
			breach = errors.New("it is full only while the first router is on")
		}
	})
	knownbug.Expect(t, "full-inbox-shows-which-router-answers", breach)
}
