package e2e

import (
	"fmt"
	"testing"
	"time"

	"lanternwick.org/wick/internal/harness/long"
)

func TestAWindowSaysThatASiteIsAwayAndShowsItOnceItIsBack(t *testing.T) {
	long.Heavy(t)
	inEachBrowser(t, func(t *testing.T, kind string) {
		w, owner, reader := newRing(t, 8)
		_, host := w.publishFolder(owner, map[string]string{"index.html": "<!doctype html><title>Essays</title>Awake again", "b.html": "Another page"})
		_, err := reader.Get(w.ctx, "http", "http://"+host+"/")
		w.check(err)
		d := w.openHome(reader, kind)
		for _, page := range [][2]string{{"/", "Awake again"}, {"/b.html", "Another page"}} { // so that the browser has a copy
			d.Value(fmt.Sprintf("setTimeout(() => location = %q)", "http://"+host+page[0]))
			d.Await("document.body.textContent", page[1])
		}
		owner.Kill()
		time.Sleep(65 * time.Second)
		d.Value(fmt.Sprintf("setTimeout(() => location = %q)", "http://"+host+"/"))
		opened := time.Now()
		d.Await("document.body.textContent", "this site is away")
		t.Log("the window said so after", time.Since(opened))
		time.Sleep(3 * time.Second) // for the reload to begin
		w.check(owner.Start(w.ctx))
		d.Await("document.body.textContent", "Awake again")
	})
}
