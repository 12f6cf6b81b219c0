package e2e

import (
	"bufio"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"lanternwick.org/wick/internal/access/control"
	"lanternwick.org/wick/internal/harness/browsertest"
	"lanternwick.org/wick/internal/harness/localmesh"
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

func TestChromiumShowsARealRoutersPage(t *testing.T) {
	w, owner, reader := newPair(t)
	_, host := w.publishFolder(owner, nil)
	page := exec.CommandContext(w.ctx, *wick, "--dir", owner.Dir, "page")
	out, err := page.StdoutPipe()
	w.check(err)
	w.check(page.Start())
	defer func() { _, _ = page.Process.Kill(), page.Wait() }()
	link, err := bufio.NewReader(out).ReadString('\n')
	w.check(err)
	document := browsertest.Load(t, strings.TrimSpace(link))
	for _, want := range []string{"is working", reader.Name, host, ">reachable<"} {
		if !strings.Contains(document, want) {
			t.Errorf("no %q in\n%s", want, document)
		}
	}
}

func TestFolderKeepsItsClockPrivateAndIsMissedWhenGone(t *testing.T) {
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
