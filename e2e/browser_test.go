package e2e

import (
	"bufio"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"lanternwick.org/wick/internal/access/control"
	"lanternwick.org/wick/internal/harness/browsertest"
	"lanternwick.org/wick/internal/harness/localmesh"
	"lanternwick.org/wick/internal/harness/long"
)

// publishFolder puts files on the mesh, and returns their folder and host name.
func (w *world) publishFolder(owner *localmesh.Router, files map[string]string) (folder, host string) {
	folder = w.TempDir()
	for name, text := range files {
		w.check(os.WriteFile(filepath.Join(folder, name), []byte(text), 0o600))
	}
	host = strings.Trim(strings.TrimPrefix(w.run(owner, "publish", folder, "--as", "essays"), "http:"), "/")
	w.check(owner.AwaitReachable(w.ctx, host))
	return folder, host
}

func TestChromiumReadsAFolderThroughTheProxy(t *testing.T) {
	long.Test(t)
	w, owner, reader := newRing(t, 6)
	_, host := w.publishFolder(owner, map[string]string{
		"index.html": `<!doctype html><link rel="stylesheet" href="look.css"><body><script src="note.js"></script>`,
		"look.css":   `body { margin: 77px }`,
		"note.js":    `document.body.append("margin " + getComputedStyle(document.body).margin)`,
	})
	for _, scheme := range []string{"socks5", "http"} {
		// Only the mesh is in the proxy's reach, so whatever else Chromium asks for goes nowhere.
		if document := browsertest.Load(t, "http://"+host+"/", "--proxy-server="+scheme+"://"+reader.Proxy); !strings.Contains(document, "margin 77px") {
			t.Errorf("through %s:\n%s", scheme, document)
		}
	}
}

// servePage returns the link to a router's home page.
func (w *world) servePage(r *localmesh.Router) string {
	page := r.Command(w.ctx, "page")
	out, err := page.StdoutPipe()
	w.check(err)
	w.check(page.Start())
	w.Cleanup(func() { _, _ = page.Process.Kill(), page.Wait() })
	link, err := bufio.NewReader(out).ReadString('\n')
	w.check(err)
	return strings.TrimSpace(link)
}

func TestThePageOnAPortGivesAnOrdinaryBrowserNoLinkToClick(t *testing.T) {
	long.Test(t)
	w, owner, _ := newPair(t)
	_, host := w.publishFolder(owner, map[string]string{"lamps.txt": "On lamps"})
	w.run(owner, "follow", host)
	link := w.servePage(owner)
	for page, want := range map[string]string{"": "lamps.txt", "sites": ">online<"} {
		if document := browsertest.Load(t, link+page); !strings.Contains(document, want) || regexp.MustCompile(`href="[^"]*\.wick`).MatchString(document) {
			t.Errorf("no %q, or a link to click, in\n%s", want, document)
		}
	}
}

func TestHomePageAndDoctorTellTheSamePresentTruth(t *testing.T) {
	long.Test(t)
	w, owner, _ := newPair(t)
	folder, _ := w.publishFolder(owner, nil)
	link := w.servePage(owner)
	check := func(missing bool) {
		var html []byte
		for _, tab := range []string{"router", "sites"} {
			page, err := http.Get(link + tab)
			w.check(err)
			body, _ := io.ReadAll(page.Body)
			page.Body.Close()
			html = append(html, body...)
		}
		status, _ := owner.Command(w.ctx, "status").Output()
		doctor, err := owner.Command(w.ctx, "doctor").Output()
		for _, said := range [][3]string{ // the page names no command
			{string(html), "readers of essays get nothing", ">online<"},
			{string(status), "wick unserve essays 80", ", reachable"},
			{string(doctor), "wick unserve essays 80", ", reachable"},
		} {
			text, trouble, well := said[0], said[1], said[2]
			if strings.Contains(text, trouble) != missing || missing && strings.Contains(text, well) || (err != nil) != missing {
				t.Errorf("with the folder missing: %v, doctor ended with %v, and one said\n%s", missing, err, text)
			}
		}
	}
	w.check(os.Rename(folder, folder+"-away"))
	check(true)
	w.check(os.Rename(folder+"-away", folder))
	check(false)
}

func TestDoctorSuggestsASecondHolderForACrowdedSite(t *testing.T) {
	long.Test(t)
	w, owner, reader := newPair(t)
	s := w.publish(owner)
	advised := func() bool {
		said, _ := owner.Command(w.ctx, "doctor").Output()
		return strings.Contains(strings.Join(strings.Fields(string(said)), " "), "wick second-router invite library")
	}
	ask := func(host string, fetches int) {
		for range fetches {
			go func() { _, _ = reader.Get(w.ctx, "http", "http://"+host+"/") }() // most never finish
		}
	}
	w.fetch(reader, s)
	w.run(owner, "set", "limit_mbit", "1")
	ask(s.host, 50)
	time.Sleep(12 * time.Second) // by then most have fallen behind
	if advised() {
		t.Fatal("one reader was taken for a crowd")
	}
	for _, name := range []string{"ada", "ben"} {
		ask(w.run(owner, "link", "add", "library", name), 6)
	}
	for ; !advised(); time.Sleep(200 * time.Millisecond) {
		w.check(w.ctx.Err())
	}
}

func TestFolderKeepsItsClockPrivateAndIsMissedWhenGone(t *testing.T) {
	long.Test(t)
	w, owner, reader := newPair(t)
	folder, host := w.publishFolder(owner, map[string]string{"poem.txt": "0123456789"})
	request, err := http.NewRequestWithContext(w.ctx, http.MethodGet, "http://"+host+"/poem.txt", nil)
	w.check(err)
	request.Header.Set("Range", "bytes=6-")
	reply, err := reader.Browser("socks5h").Do(request)
	w.check(err)
	reply.Body.Close()
	if reply.Header.Get("Content-Range") != "bytes 6-9/10" || reply.Header.Get("Date") != "" || !strings.Contains(reply.Header.Get("Last-Modified"), " 1980 ") {
		t.Errorf("%s %v", reply.Status, reply.Header)
	}

	w.check(os.RemoveAll(folder))
	status, err := owner.Status(w.ctx)
	w.check(err)
	if b := status.Blocks[0]; b.Reachable || b.Services[0].Trouble != control.Missing {
		t.Errorf("with its folder gone, the block is %+v", b)
	}
}
