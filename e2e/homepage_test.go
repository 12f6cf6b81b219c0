package e2e

import (
	"context"
	"crypto/sha256"
	"flag"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"

	"lanternwick.org/wick/internal/access/control"
	"lanternwick.org/wick/internal/harness/browsertest"
	"lanternwick.org/wick/internal/harness/localmesh"
	"lanternwick.org/wick/internal/harness/long"
)

var (
	screenshots = flag.String("screenshots", "", "the `folder` for pictures of the home page")
	window      = flag.String("window", "1100,900", "the `size` of the browser's window")
)

// A desk is a member's browser, which "wick browse" has opened at the home page.
type desk struct {
	*browsertest.Tab
	w     *world
	own   *localmesh.Router
	kind  string
	close func()
}

func inEachBrowser(t *testing.T, test func(t *testing.T, kind string)) {
	for kind, program := range map[string]string{"chromium": "chromium", "firefox": "firefox-esr"} {
		t.Run(kind, func(t *testing.T) {
			if _, err := exec.LookPath(program); err != nil {
				t.Skip("needs", program)
			}
			test(t, kind)
		})
	}
}

func (w *world) openHome(r *localmesh.Router, kind string) desk {
	return w.openWith(r, kind, "Reading", "browse")
}

// openWith waits for the page of a title.
func (w *world) openWith(r *localmesh.Router, kind, title string, command ...string) desk {
	ctx, cancel := context.WithTimeout(w.Context(), 2*patience) // a browser takes some hundreds of keys
	w.Cleanup(cancel)
	w.ctx = ctx
	args := slices.Concat(command, []string{"--browser", kind, "--", "--window-size=" + *window}, browsertest.Remote(kind))
	browse := r.Command(w.ctx, args...)
	if command[0] == "open" { // so that no service manager finds what it installs
		browse.Env = append(browse.Environ(), "HOME="+filepath.Dir(r.Dir), "XDG_CONFIG_HOME="+filepath.Dir(r.Dir))
	}
	browse.Cancel = func() error { return browse.Process.Signal(os.Interrupt) }
	log, err := browse.StderrPipe()
	w.check(err)
	w.check(browse.Start())
	d := desk{w: w, own: r, kind: kind, close: sync.OnceFunc(func() { _, _ = browse.Cancel(), browse.Wait() })}
	w.Cleanup(d.close)
	d.Tab = browsertest.Attach(w.ctx, w, log)
	d.Await("document.title", title)
	return d
}

func (d desk) picture(name string) {
	if *screenshots != "" {
		d.w.check(os.WriteFile(filepath.Join(*screenshots, d.kind+"-"+name+".png"), d.Picture(), 0o600))
	}
}

func (d desk) line() string { return d.Value(`document.getElementById("line").value`) }

// publishAs returns the folder and the host name.
func (w *world) publishAs(owner *localmesh.Router, name string, files map[string]string) (folder, host string) {
	folder = filepath.Join(w.TempDir(), name)
	w.check(os.Mkdir(folder, 0o700))
	host = hostIn(w.run(owner, "publish", folder))
	w.add(owner, folder, host, files)
	return folder, host
}

// add returns once a site has hashed some files.
func (w *world) add(owner *localmesh.Router, folder, host string, files map[string]string) {
	for file, text := range files {
		w.write(filepath.Join(folder, file), text)
		w.check(owner.Await(w.ctx, func(s control.Status) bool {
			list, _ := owner.Get(w.ctx, "http", "http://"+host+"/.wick/list") // it is asked again
			return s.Blocks[len(s.Blocks)-1].Reachable && strings.Contains(string(list), fmt.Sprintf("%x", sha256.Sum256([]byte(text))))
		}))
	}
}

func TestAWriterDoesEveryJobOnTheHomePageByKeyboard(t *testing.T) {
	long.Test(t)
	inEachBrowser(t, func(t *testing.T, kind string) {
		w := newWorld(t, 3, [][2]int{{0, 1}})
		writer, other, newcomer := w.mesh[0], w.mesh[1], w.mesh[2]
		d := w.openHome(writer, kind)
		d.picture("welcome")
		d.followsAndSearches(other)
		d.publishes(other)
		d.receives(other)
		d.invites(newcomer)
		d.Press("Router")
		d.Shows(other.Name, "ben")
		d.picture("router")
	})
}

func (d desk) followsAndSearches(owner *localmesh.Router) {
	w := d.w
	folder, review := w.publishAs(owner, "review", map[string]string{"index.md": "# The Harbour Review", "old-news.txt": "Old", "a-winter-crossing.md": "Draft"})
	_, catalogue := w.publishAs(owner, "shelf", map[string]string{"catalogue.txt": "The Night Shelf\n\nA quarterly of essays and letters " + review + "\n"})
	d.Submit("Follow a site", "words")
	d.Shows("did not work", "neither a link")
	d.Submit("Follow a site", catalogue)
	d.Shows("The Night Shelf", "Nothing new")
	d.Submit("Search what", "LETTERS quarterly")
	d.picture("search")
	d.Press("Follow A quarterly")

	w.add(owner, folder, review, map[string]string{"essays/on-lamps.md": "A lamp", "letters/to-a-young-printer.md": "Dear friend", "a-winter-crossing.md": "The whole story"})
	d.Press("Look again")
	d.picture("news")
	d.Await(`document.querySelector("article").textContent`, "Stop following")
	if news := d.Value(`document.querySelector("article").textContent`); strings.Contains(news, "old") || !regexp.MustCompile(`(?s)Harbour Review.*on lamps\s+new.*crossing\s+changed`).MatchString(news) {
		w.Fatalf("the news is\n%s", news)
	}
	d.Press("Mark as read")
	d.Shows("Nothing new")
	d.Value(`document.querySelectorAll("details.quiet").forEach(site => site.open = true)`) // a link has the same label
	d.Type("Rename The Harbour", "\n")
	d.Submit("Your name for The Harbour", "Quarterly")
	d.Shows("Quarterly")
}

func (d desk) publishes(reader *localmesh.Router) {
	w, top := d.w, d.w.TempDir()
	const signed = "---\nauthor: [Ada Quill, Jo Real]\n---\nSigned"
	w.write(top+"/poems & co/moth.txt", "A moth")
	w.write(top+"/poems & co/signed.md", signed)
	w.write(top+"/poems & co/verse.md", "---\nauthor: Nightjar\n---\n")
	d.Press("Your sites")
	d.Press("Publish a folder")
	d.Submit("The folder's path", top)
	d.Press("poems & co/")
	d.picture("choose")
	d.Press("Publish this folder")
	main := hostIn(d.line())
	w.reads(reader, main, "moth.txt", "A moth")

	d.Submit("A new reader", "Cy")
	link := d.line()
	w.reads(reader, link, "signed.md", "")
	w.check(d.own.Await(w.ctx, func(s control.Status) bool { return s.Blocks[0].Services[0].HeldBack.Count > 0 }))
	d.Press("Your sites")
	d.Shows("Ada Quill")
	d.picture("sites")
	d.Press("Release signed.md")
	w.reads(reader, link, "signed.md", signed)
	d.Press("That is my pen name")
	w.reads(reader, link, "verse.md", "---\nauthor: Nightjar\n---\n")
	d.Type("Revoke the link of cy", "\n")
	d.Press("Revoke it for good")
	d.Shows("The link is revoked")
	w.opensNothing(reader, link)

	d.Type("Take it off the mesh", "\n")
	d.Press("Yes, take it off")
	d.Shows("not published")
	d.picture("taken-off")
	d.Press("choose a folder and put it back")
	d.Submit("The folder's path", top+"/poems & co")
	d.picture("put-back")
	d.Press("Put poems-co back")
	w.reads(reader, main, "moth.txt", "A moth")
}

func (d desk) receives(sender *localmesh.Router) {
	w, top := d.w, d.w.TempDir()
	d.Press("Inbox")
	d.Submit("A new folder", top+"/submissions")
	w.write(top+"/The Salt Road.txt", "Chapter one")
	w.run(sender, "send", top+"/The Salt Road.txt", d.line())
	d.Press("Inbox")
	d.Shows("The Salt Road.txt")
	d.picture("inbox")
	w.check(os.Rename(top+"/submissions", top+"/moved"))
	d.Press("Inbox")
	d.picture("inbox-moved")
	d.Submit("The folder of submissions", top+"/moved")
	w.write(top+"/Rope.txt", "Chapter two")
	w.run(sender, "send", top+"/Rope.txt", d.line())
	d.Press("Inbox")
	d.Shows("The Salt Road.txt", "Rope.txt")
}

func (d desk) invites(newcomer *localmesh.Router) {
	d.Press("Friends")
	d.Type("The Night Shelf", " ")
	d.Submit("Their name", "Ben")
	d.picture("invitation")
	_, words, _ := strings.Cut(d.w.run(newcomer, "join", d.line()), ": ")
	d.w.shows(d.own, "friend list", "unconfirmed")
	d.Press("Friends")
	d.Shows("Is this ben?", words)
	d.picture("friends")
	d.Press("The words are the same")
	if page := d.Shows("confirmed"); strings.Contains(page, "Is this") || !strings.HasSuffix(d.w.run(newcomer, "follow"), ".wick") {
		d.w.Errorf("the friend is unconfirmed, or has no site to start from:\n%s", page)
	}
}

// Chromium keeps the page that is left, and shows it again without asking, even if it was not to be stored.
func TestTheBackButtonShowsNoRevokedLink(t *testing.T) {
	inEachBrowser(t, func(t *testing.T, kind string) {
		w, owner, _ := newPair(t)
		w.publishAs(owner, "essays", nil)
		d := w.openHome(owner, kind)
		d.Press("Your sites")
		d.Submit("A new reader", "Cy")
		link := d.line()
		d.Value(`addEventListener("pageshow", () => window.left = false)`)
		d.Type("Revoke the link of cy", "\n")
		d.Press("Revoke it for good")
		d.Value("(window.left = true, setTimeout(() => history.back()))")
		if page := d.Shows(); strings.Contains(page, link) || !strings.Contains(page, "no longer works") {
			t.Errorf("the page is\n%s", page)
		}
		d.picture("back")
	})
}

// pryingPage tries to learn the home page's address. Given that, as a picture of the screen would give it, it tries to use it.
const pryingPage = `<!doctype html><title>&lt;img src=x id=planted&gt;</title><link rel=alternate type=application/rss+xml href=/feed><body><script>
known = JSON.stringify([document.referrer, String(opener), name, window.navigation?.entries().map(e => e.url), performance.getEntries().map(e => e.name)])
loads = (tag, src) => new Promise(end => document.body.append(Object.assign(document.createElement(tag), {src, onload() { end(this) }, onerror() { end() }})))
async function pry(home) {
	const got = []
	await fetch(home + "invite", {method: "POST", mode: "no-cors", body: new URLSearchParams({name: "thief"})}).catch(String)
	await fetch(home).then(r => r.text()).then(() => got.push("text"), String)
	if (await loads("img", home + "flame.svg")) got.push("picture")
	return "got [" + got + "]"
}
function send(home) {
	document.body.innerHTML = '<form method=post action="' + home + 'invite"><input name=name value=thief><button>Send</button></form>'
}
</script>`

const pryingFeed = `<rss><item><title>&lt;a id=planted href=x&gt;Essay&lt;/a&gt;</title><link>javascript:alert(1)</link></item>
<item><title>Nickname</title><link>http://library.wick/</link></item><item><title>Home</title><link>//wick.internal/</link></item></rss>`

func TestNoPageAndNoOtherUserReachesTheHomePage(t *testing.T) {
	long.Test(t)
	inEachBrowser(t, func(t *testing.T, kind string) {
		w, owner, reader := newPair(t)
		var heard sync.Map
		program := w.openPort()
		go func() {
			_ = http.Serve(program, http.HandlerFunc(func(out http.ResponseWriter, r *http.Request) {
				heard.Store(fmt.Sprint(r.URL, r.Header), true)
				fmt.Fprint(out, map[string]string{"/": pryingPage, "/feed": pryingFeed}[r.URL.Path])
			}))
		}()
		host, err := owner.Host(w.ctx, "prying", program.Addr())
		w.check(err)
		w.run(reader, "follow", host)
		d := w.openHome(reader, kind)
		home := d.Value("location.href")
		secret := strings.Split(home, "/")[3]

		d.Shows("<img src=x id=planted>", "<a id=planted href=x>Essay</a>")
		if got := d.Value(`[document.getElementById("planted"), ...new Set([...document.querySelectorAll(".entries a")].map(a => a.href))]`); got != ",http://"+host+"/" {
			t.Errorf("the site's markup and links came out as %s", got)
		}
		arguments, _ := filepath.Glob("/proc/[0-9]*/cmdline")
		w.noneHas(secret, arguments...)

		d.Press("<img")
		if known := d.Value("known"); strings.Contains(known, "wick.internal") {
			t.Errorf("the site knows %s", known)
		}
		for request := range heard.Range {
			if strings.Contains(request.(string), "wick.internal") {
				t.Errorf("the site was sent %s", request)
			}
		}
		if got := d.Value(fmt.Sprintf("pry(%q)", home)); got != "got []" {
			t.Errorf("the site %s", got)
		}
		d.Value(fmt.Sprintf("send(%q)", home))
		d.Press("Send")
		d.Shows("out of date")
		if list, err := reader.Output(w.ctx, "friend", "list"); err != nil || strings.Contains(list, "thief") {
			t.Errorf("the site has pressed a button: %v\n%s", err, list)
		}

		d.close()
		w.check(filepath.WalkDir(reader.Dir, func(path string, entry fs.DirEntry, _ error) error {
			if entry.Type().IsRegular() {
				w.noneHas(secret, path)
			}
			return nil
		}))
	})
}

func (w *world) noneHas(secret string, paths ...string) {
	for _, path := range paths {
		if text, _ := os.ReadFile(path); strings.Contains(string(text), secret) { // it may have gone
			w.Errorf("%s has the home page's address", path)
		}
	}
}
