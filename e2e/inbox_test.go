package e2e

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"mime/multipart"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"lanternwick.org/wick/internal/access/control"
	"lanternwick.org/wick/internal/access/inbox"
	"lanternwick.org/wick/internal/cli"
	"lanternwick.org/wick/internal/harness/localmesh"
	"lanternwick.org/wick/internal/harness/long"
	"lanternwick.org/wick/internal/member/home"
)

// An office is a world with an inbox.
type office struct {
	*world
	editor, second, writer *localmesh.Router
	folder, kept, link     string
}

func newOffice(t testing.TB, flags ...string) *office {
	w, editor, writer := newRing(t, 6)
	ctx, cancel := context.WithTimeout(t.Context(), 12*time.Hour)
	t.Cleanup(cancel)
	w.ctx = ctx
	place := filepath.Dir(editor.Dir) // which outlasts the routers
	o := &office{world: w, editor: editor, second: w.mesh[1], writer: writer, folder: filepath.Join(place, "submissions"), kept: filepath.Join(place, "kept")}
	o.link = w.run(editor, append([]string{"inbox", o.folder}, flags...)...)
	return o
}

func (o *office) addSecond() {
	o.run(o.second, "holder", "join", o.run(o.editor, "holder", "invite", "submissions"), o.kept)
}

func (o *office) write(name, content string) string {
	path := filepath.Join(filepath.Dir(o.folder), name)
	o.check(os.WriteFile(path, []byte(content), 0o600))
	return path
}

// says runs a command, and expects an exit code and some words.
func (o *office) says(r *localmesh.Router, code int, words string, args ...string) {
	o.Helper()
	var said strings.Builder
	if got := cli.Run(o.ctx, o.host.Network(), &said, &said, append([]string{"--dir", r.Dir}, args...)); got != code || !strings.Contains(said.String(), words) {
		o.Fatalf("%.40q: got exit code %d, want %d and %q:\n%s", args, got, code, words, &said)
	}
}

// post uploads a file as a browser does.
func (o *office) post(client *http.Client, name string, content []byte) error {
	var body bytes.Buffer
	form := multipart.NewWriter(&body)
	part, _ := form.CreateFormFile("file", name)
	_, _ = part.Write(content)
	form.Close()
	answer, err := client.Post(o.link, form.FormDataContentType(), &body)
	if err != nil {
		return err
	}
	defer answer.Body.Close()
	if page, _ := io.ReadAll(answer.Body); !bytes.Contains(page, []byte("Delivered")) {
		return errors.New(answer.Status)
	}
	return nil
}

// expectFiles waits until the inbox has just these, as "name=content".
func (o *office) expectFiles(within time.Duration, want ...string) {
	o.Helper()
	for began := time.Now(); ; time.Sleep(time.Second) {
		var got []string
		paths, _ := filepath.Glob(filepath.Join(o.folder, "[^.]*"))
		for _, path := range paths {
			content, _ := os.ReadFile(path)
			got = append(got, filepath.Base(path)+"="+string(content))
		}
		if fmt.Sprint(got) == fmt.Sprint(want) {
			return
		} else if time.Since(began) >= within {
			o.Fatalf("the inbox has %.60q, want %q", got, want)
		}
	}
}

func TestAnInboxOnOneRouter(t *testing.T) {
	long.Test(t)
	inVirtualTime(t, func(t testing.TB) {
		o := newOffice(t, "--max-size", "1 kB")
		o.says(o.writer, 0, "Delivered a.txt.", "send", o.write("a.txt", "one"), "<"+o.link+">.")
		for _, scheme := range []string{"http", "socks5h"} {
			o.check(o.post(o.writer.Browser(scheme), scheme, []byte("form")))
			if err := o.post(o.writer.Browser(scheme), "large", make([]byte, 3e6)); err == nil || !strings.Contains(err.Error(), "413") {
				t.Errorf("a large upload by %s: %v", scheme, err)
			}
		}
		o.says(o.writer, 1, "takes up to 1.0 kB", "send", o.write("large.txt", strings.Repeat("x", 1001)), o.link)
		film := o.write("film.mp4", "")
		o.check(os.Truncate(film, 60e6))
		o.says(o.writer, 1, "nothing was sent: the file is too large", "send", film, o.link)
		o.says(o.writer, 1, "nothing was sent", "send", o.write("signed.md", "---\nauthor: Ada Quill\n---\n"), o.link)
		o.says(o.writer, 1, "no inbox", "send", o.write("a.txt", "one"), o.run(o.second, "publish", o.write("page.txt", "a page")))
		o.says(o.writer, 0, "Nothing waits", "outbox")
		o.expectFiles(0, "a.txt=one", "http=form", "socks5h=form")

		o.editor.Kill()
		for range 2 {
			began := time.Now()
			o.says(o.writer, 1, "waits in the outbox", "send", o.write("b.txt", "two"), o.link)
			if took := time.Since(began); took < 55*time.Second || took > 62*time.Second {
				t.Errorf("it gave up after %v", took)
			}
		}
		o.writer.Kill()
		o.check(os.Remove(o.write("b.txt", "")))
		o.check(errors.Join(o.editor.Start(o.ctx), o.writer.Start(o.ctx)))
		o.awaitOutboxes(o.writer)
		o.says(o.writer, 0, "delivered on", "outbox")
		o.says(o.writer, 0, "not sent again", "send", o.write("b.txt", "two"), o.link)
		o.expectFiles(0, "a.txt=one", "b.txt=two", "http=form", "socks5h=form")

		o.run(o.editor, "unpublish", o.folder)
		o.says(o.writer, 1, "waits in the outbox", "send", o.write("c.txt", "late"), o.link)
	})
}

// awaitOutboxes waits until nothing does there.
func (o *office) awaitOutboxes(routers ...*localmesh.Router) {
	for _, r := range routers {
		for {
			list, err := r.Output(o.ctx, "outbox")
			o.check(errors.Join(err, o.ctx.Err()))
			if !strings.Contains(list, "waiting") {
				break
			}
			time.Sleep(5 * time.Second)
		}
	}
}

func TestASecondRouterTakesSealedDeliveries(t *testing.T) {
	long.Test(t)
	t.Run("the first is lost at once", func(t *testing.T) { takeSealedDeliveries(t, true) })
	t.Run("the first is lost later", func(t *testing.T) { takeSealedDeliveries(t, false) })
}

func takeSealedDeliveries(t *testing.T, lostAtOnce bool) {
	inVirtualTime(t, func(t testing.TB) {
		o := newOffice(t)
		o.run(o.editor, "serve", "submissions", "8080", o.write("guidelines.txt", "guidelines")) // whose copy lies beside the deliveries
		o.addSecond()
		for _, name := range []string{"1", "2", "3"} { // none goes to the second router while the first is there
			o.run(o.writer, "send", o.write(name, "direct"), o.link)
			o.expectFiles(0, name+"=direct")
			o.check(os.Remove(filepath.Join(o.folder, name)))
		}

		o.editor.Kill()
		o.run(o.writer, "send", o.write("manuscript.txt", "a manuscript"), o.link)
		o.check(o.post(o.writer.Browser("http"), "posted.txt", []byte("another manuscript")))
		o.writer.Kill()
		dir, err := home.Open(o.editor.Dir)
		o.check(err)
		state, err := dir.State()
		o.check(err)
		secret, _ := state.Blocks[0].InboxKeys.Secret.MarshalText()
		for _, place := range []string{o.kept, o.second.Dir} {
			o.check(filepath.WalkDir(place, func(path string, _ fs.DirEntry, _ error) error {
				if content, _ := os.ReadFile(path); bytes.Contains(content, secret) || strings.Contains(path+string(content), "manuscript") {
					t.Errorf("the second router can read a delivery, by %s", path)
				}
				return nil
			}))
		}
		o.check(o.editor.Start(o.ctx))
		both := []string{"manuscript.txt=a manuscript", "posted.txt=another manuscript"}
		o.expectFiles(time.Minute, both...)
		if !lostAtOnce { // the second router hears of a collection only after the file is safe
			heard, cancel := context.WithTimeout(o.ctx, 5*time.Second)
			defer cancel()
			o.check(o.second.Await(heard, func(s control.Status) bool { return s.Follows[0].Deliveries == 0 }))
		}

		// The editor's computer is lost, and only the seed of the phrase is left.
		o.editor.Kill()
		o.check(os.RemoveAll(o.folder))
		o.recoverOn(o.mesh[2])
		if link := o.run(o.editor, "inbox", o.folder, "--as", "submissions"); link != o.link {
			t.Error("the link has changed")
		}
		o.addSecond()
		if lostAtOnce { // each comes once, and never as new
			time.Sleep(time.Minute)
			earlier := filepath.Join(o.folder, inbox.EarlierPlace)
			o.check(os.MkdirAll(earlier, 0o700))
			for _, name := range []string{"manuscript.txt", "posted.txt"} {
				if _, err := os.Stat(filepath.Join(o.folder, name)); err == nil {
					t.Errorf("%s passes for new", name)
				}
				_ = os.Rename(filepath.Join(o.folder, inbox.PerhapsEarlier+name), filepath.Join(o.folder, name)) // or else it is among the earlier ones
			}
			o.check(os.CopyFS(o.folder, os.DirFS(earlier))) // which fails for a name that both have
			o.check(os.RemoveAll(earlier))
			o.expectFiles(0, both...)
			return
		}
		o.expectFiles(time.Minute, inbox.EarlierPlace+"=")
		o.folder = filepath.Join(o.folder, inbox.EarlierPlace)
		o.expectFiles(time.Second, both...)
	})
}

func TestRetiringASecondRouterCollectsFirstOrNamesWhatRemains(t *testing.T) {
	long.Test(t)
	inVirtualTime(t, func(t testing.TB) {
		o := newOffice(t, "--room", "4kB")
		o.addSecond()
		o.editor.Kill()
		o.run(o.writer, "send", o.write("a.txt", "one"), o.link)
		clutter := o.write("submissions/clutter", strings.Repeat("x", 4000))
		o.check(o.editor.Start(o.ctx))
		o.shows(o.editor, "status", "(?i)deliveries wait")
		if log := o.editor.Log(); strings.Contains(log, "second router") {
			t.Errorf("the log tells of the inbox:\n%s", log)
		}
		o.says(o.editor, 0, "Deliveries remain on the second router \"second\", since the inbox is full.\n  ", "holder", "remove", "submissions", "second")
		o.says(o.second, 0, "it has 1 sealed file", "block", "forget", "kept")

		o.addSecond()
		o.check(os.Remove(clutter))
		o.says(o.editor, 0, "Nothing remains there.", "holder", "remove", "submissions", "second")
		o.expectFiles(0, "a.txt=one")

		o.addSecond()
		o.editor.Kill()
		o.run(o.writer, "send", o.write("b.txt", "two"), o.link)
		o.second.Kill()
		o.check(o.editor.Start(o.ctx))
		o.says(o.editor, 0, "Deliveries may remain on the second router \"second\", since it does not answer.", "rekey", "submissions")
		o.check(o.second.Start(o.ctx))
		o.addSecond()
		o.expectFiles(time.Minute, "a.txt=one", "b.txt=two")
	})
}

func TestARetiredSecondRouterSendsOnWhatRemains(t *testing.T) {
	long.Test(t)
	inVirtualTime(t, func(t testing.TB) {
		o := newOffice(t)
		o.addSecond()
		o.editor.Kill()
		o.run(o.writer, "send", o.write("a.txt", "one"), o.link)
		o.run(o.writer, "send", o.write("b.txt", "two"), o.link)
		o.second.Kill()
		o.check(o.editor.Start(o.ctx))
		o.says(o.editor, 0, "leave both routers running", "holder", "remove", "submissions", "second")
		o.check(o.second.Start(o.ctx))
		o.expectFiles(6*time.Hour, "a.txt=one", "b.txt=two")
	})
}

func TestASecondRouterThatWasOffHearsThatTheInboxIsClosed(t *testing.T) {
	long.Test(t)
	inVirtualTime(t, func(t testing.TB) {
		o := newOffice(t)
		o.addSecond()
		o.second.Kill()
		o.run(o.editor, "unpublish", o.folder)
		o.editor.Kill()
		o.check(o.second.Start(o.ctx))
		o.says(o.writer, 1, "waits in the outbox", "send", o.write("a.txt", "one"), o.link)
	})
}
