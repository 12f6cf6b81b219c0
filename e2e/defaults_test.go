package e2e

import (
	"errors"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"lanternwick.org/wick/internal/harness/localmesh"
	"lanternwick.org/wick/internal/harness/long"
	"lanternwick.org/wick/internal/member/home"
)

// opens checks whether a link gives its page.
func (o *office) opens(link string, want bool) {
	o.Helper()
	if _, err := o.writer.Get(o.ctx, "http", link); (err == nil) != want {
		o.Fatalf("the link should open: %t; got %v", want, err)
	}
}

// recoverOn gives another router what the editor's phrase brings back, and makes that the editor's.
func (o *office) recoverOn(heir *localmesh.Router) {
	lost, err := home.Open(o.editor.Dir)
	o.check(err)
	was, err := lost.Owner(localmesh.Network)
	o.check(err)
	dir, err := home.Open(heir.Dir)
	o.check(err)
	o.check(dir.UpdateOwner(localmesh.Network, func(owner home.Owner) error {
		for _, b := range was.State.Blocks {
			key, _ := (&home.Keyring{Seeds: was.Ring.Seeds}).Derives(owner.Network, &b.Claim)
			key.Name = b.Name
			owner.AddKey(key)
		}
		return nil
	}))
	o.editor = heir
}

func TestTheLinkThatPublishPrintsCanBeRevoked(t *testing.T) {
	long.Test(t)
	inVirtualTime(t, func(t testing.TB) {
		o := newOffice(t)
		page := o.write("page.txt", "a page")
		publish := func() string { return o.run(o.editor, "publish", page, "--as", "essays") }
		first, adas := publish(), "http://"+o.run(o.editor, "link", "add", "essays", "ada")+"/page.txt"
		o.run(o.second, "holder", "join", o.run(o.editor, "holder", "invite", "essays"), o.kept)
		time.Sleep(20 * time.Second)
		o.second.Kill()
		state := filepath.Join(o.editor.Dir, "state.json")
		old, err := os.ReadFile(state)
		o.check(err)

		o.opens(first, true)
		o.run(o.editor, "link", "remove", "essays", "main")
		second := publish()
		third := "http://" + o.run(o.editor, "link", "remove", "essays", "(main)") + "/page.txt"
		onlyTheLast := func() {
			t.Helper()
			o.opens(first, false)
			o.opens(second, false)
			o.opens(third, true)
			if publish() != third {
				t.Fatal("publish prints another link")
			}
		}
		onlyTheLast()

		o.editor.Kill()
		o.check(o.second.Start(o.ctx)) // which was off, and is now alone
		o.opens(first, false)
		o.opens(adas, true)
		o.second.Kill()

		o.check(errors.Join(os.WriteFile(state, old, 0o600), o.editor.Start(o.ctx)))
		onlyTheLast()

		o.editor.Kill()
		o.recoverOn(o.mesh[2])
		publish()
		onlyTheLast()
	})
}

func TestPublishingAProgram(t *testing.T) {
	long.Test(t)
	inVirtualTime(t, func(t testing.TB) {
		o := newOffice(t)
		_, port, _ := net.SplitHostPort(o.newSite(0).Listener.Addr().String())
		link := o.run(o.editor, "publish", "localhost:"+port)
		o.opens(link, true)
		if again := o.run(o.editor, "publish", " http://localhost:"+port+"/"); again != link {
			t.Error("the same program gets another link")
		}
		o.run(o.editor, "unpublish", "localhost:"+port)
		o.opens(link, false)
		o.says(o.editor, 1, "cannot publish that", "publish", port)
		o.says(o.editor, 1, "the router itself", "publish", o.forward(o.editor, hostIn(link), "80"))

		exposed, err := o.host.Network().Listen(o.ctx, net.ListenConfig{}, "tcp", "0.0.0.0:6000")
		o.check(err)
		defer exposed.Close()
		o.says(o.editor, 1, "--insist=addresses", "serve", "submissions", "6000", "6000")
		o.says(o.editor, 0, "--insist=addresses", "serve", "submissions", "6000", "6000", "--insist=addresses")
		o.says(o.editor, 0, "--insist=addresses", "serve", "submissions", "6001", "6000", "--insist")

		o.says(o.editor, 1, "is an inbox", "publish", "localhost:"+port, "--as", "submissions")
		o.says(o.editor, 1, "is an inbox", "serve", "submissions", "80", port)
		o.says(o.editor, 1, "overlaps the inbox", "mirror", link[:30]+"<wbr>"+link[30:], o.folder)
		o.says(o.editor, 1, "main link", "link", "add", "submissions", "Main")
	})
}

func TestAReaderWithNoFriendUpIsToldSo(t *testing.T) {
	long.Test(t)
	inVirtualTime(t, func(t testing.TB) {
		o := newOffice(t)
		o.writer.Kill()
		o.check(o.writer.Start(o.ctx))
		o.opens(o.link, true)

		reader := inMemory(o.writer)
		reader.CutOff(true)
		time.AfterFunc(12*time.Second, func() { reader.CutOff(false) })
		time.Sleep(3 * time.Second)
		o.opens(o.link, true)

		reader.CutOff(true)
		for _, within := range []time.Duration{20 * time.Second, 4 * time.Second} { // the first is asked before the router knows
			began := time.Now()
			if _, err := o.writer.Get(o.ctx, "http", o.link); err == nil || !strings.Contains(err.Error(), "no friend up") || time.Since(began) > within {
				t.Errorf("after %v: %v", time.Since(began), err)
			}
		}
		o.says(o.writer, 1, `no friend up. "wick doctor" tells why`, "ping", o.link)

		time.Sleep(5 * time.Minute)
		reader.CutOff(false)
		o.opens(o.link, true)
	})
}
