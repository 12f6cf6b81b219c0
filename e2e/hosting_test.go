//go:build unix

package e2e

import (
	"bufio"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"lanternwick.org/wick/internal/access/control"
	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/harness/launch"
	"lanternwick.org/wick/internal/harness/localmesh"
	"lanternwick.org/wick/internal/harness/long"
	"lanternwick.org/wick/mesh"
)

func (w *world) expect(reader *localmesh.Router, address, want string) {
	w.Helper()
	if got, err := reader.Get(w.ctx, "socks5h", "http://"+address); err != nil || string(got) != want {
		w.Errorf("%s: got %q, %v; want %q", address, got, err, want)
	}
}

func TestWgetMirrorsOnlyWhatChanged(t *testing.T) {
	long.Test(t)
	need(t, "wget")
	w, owner, reader := newPair(t)
	folder, host := w.publishFolder(owner, map[string]string{"a.txt": "0", "b (1).md": "# b", "c.pdf": "c"})
	copied := t.TempDir()
	mirror := func() (sent int) {
		log := w.tool("wget", "-m", "-nH", "-P", copied, "-o", "/dev/stdout", "-S", "-e", "no_proxy=", "-e", "http_proxy=http://"+reader.Proxy, "http://"+host+"/")
		return strings.Count(string(log), "HTTP/1.1 200") - strings.Count(string(log), "Content-Type: text/html") // the list is no file
	}
	if first, second := mirror(), mirror(); first != 3 || second != 0 {
		t.Errorf("the first mirror got %d files, and the second %d", first, second)
	}
	for _, text := range strings.Split("12340", "") {
		w.check(os.WriteFile(filepath.Join(folder, "a.txt"), []byte(text), 0o600))
		sent := mirror()
		if got, _ := os.ReadFile(filepath.Join(copied, "a.txt")); sent != 1 || string(got) != text {
			t.Errorf("after a change to %q, %d files were sent and the copy is %q", text, sent, got)
		}
	}
}

// startApache runs Apache with the rule for its status page that Debian installs.
func (w *world) startApache(address string) {
	dir := w.TempDir()
	settings := "PidFile pid\nErrorLog log\nServerName example.org\nUser nobody\nGroup nogroup\nListen " + address + "\n"
	for _, module := range []string{"mpm_event", "authz_core", "authz_host", "status"} {
		settings += fmt.Sprintf("LoadModule %s_module /usr/lib/apache2/modules/mod_%[1]s.so\n", module)
	}
	settings += "<Location /server-status>\nSetHandler server-status\nRequire local\n</Location>\n"
	w.check(os.WriteFile(filepath.Join(dir, "httpd.conf"), []byte(settings), 0o600))
	apache, err := launch.Start(launch.Command(w.ctx, "/usr/sbin/apache2", "-X", "-d", dir, "-f", "httpd.conf"), filepath.Join(dir, "output"))
	w.check(err)
	w.Cleanup(apache.Kill)
}

func TestApachesStatusPageNeedsInsisting(t *testing.T) {
	long.Test(t)
	need(t, "/usr/sbin/apache2")
	w, owner, reader := newPair(t)
	address, host := localmesh.FreeAddress(), w.publish(owner).host

	// Published while it is stopped, it is caught by the router, even in a request that gets no header back.
	w.run(owner, "serve", "library", "80", address)
	w.run(owner, "serve", "library", "81", address)
	w.startApache(address)
	w.check(owner.Await(w.ctx, func(s control.Status) bool { return s.Blocks[0].Reachable }))
	for port, request := range map[string]string{"80": "GET /server-status HTTP/1.0\r\n\r\n", "81": "GET /server-status\r\n"} {
		conn := w.dial(w.forward(reader, host, port))
		fmt.Fprint(conn, request)
		if got, _ := io.ReadAll(conn); len(got) > 0 {
			t.Errorf("%q got %.80q", request, got)
		}
	}
	status, err := owner.Status(w.ctx)
	w.check(err)
	if s := status.Blocks[0].Services[0]; s.Trouble != control.PrivatePage || s.Detail != "/server-status" {
		t.Errorf("the status is %+v", s)
	}

	if _, err := owner.Wick(w.ctx, "serve", "library", "80", address); err == nil || !strings.Contains(err.Error(), "/server-status") {
		t.Errorf("serve: %v", err)
	}
	w.run(owner, "serve", "library", "80", address, "--insist")
	if got, err := reader.Get(w.ctx, "http", "http://"+host+"/server-status"); !strings.Contains(string(got), "Apache Server Status") {
		t.Errorf("after insisting: %v", err)
	}
}

func TestEachAddressHasItsOwnServices(t *testing.T) {
	long.Test(t)
	w, owner, reader := newPair(t)
	_, host := w.publishFolder(owner, map[string]string{"index.html": "usual"})
	w.run(owner, "claim", "essays", "--public")
	block, err := claim.ParseHost(host)
	w.check(err)
	host = block.Host()
	for _, at := range []string{"0", "7"} {
		page := filepath.Join(t.TempDir(), "page")
		w.check(os.WriteFile(page, []byte("at "+at), 0o600))
		w.run(owner, "serve", "essays", "80", page, "--at", at)
		w.run(owner, "serve", "essays", "81", page)
	}
	ip := func(last byte) string { return "[" + block.IPOf(claim.HostNumber(last)).String() + "]" }
	for name, want := range map[string]string{
		host: "usual", "www." + host: "usual", "8." + host: "usual", ip(1): "usual", ip(255): "usual",
		"7." + host: "at 7", "www.7." + host: "at 7", ip(7): "at 7", "0." + host: "at 0", ip(0): "at 0",
	} {
		w.expect(reader, name, want)
	}
	if _, err := reader.Get(w.ctx, "socks5h", "http://7."+host+":81"); err == nil {
		t.Error("an address with services of its own also has the usual one's")
	}
	w.run(owner, "unserve", "essays", "80", "--at", "7")
	w.expect(reader, "7."+host, "usual")
}

func TestUnpublishEndsVisitsAndRetiresTheLink(t *testing.T) {
	long.Test(t)
	w, owner, reader := newPair(t)
	var folders []string
	for range 2 {
		folders = append(folders, filepath.Join(t.TempDir(), "Drafts (2024)"))
		w.check(os.Mkdir(folders[len(folders)-1], 0o700))
	}
	link := w.run(owner, "publish", folders[0])
	if again := w.run(owner, "publish", folders[0]); again != link {
		t.Error("the same folder got another link")
	}
	conn := w.dial(w.forward(reader, strings.Trim(strings.TrimPrefix(link, "http:"), "/"), "80"))
	in := bufio.NewReader(conn)
	ask := func() error {
		fmt.Fprint(conn, "HEAD / HTTP/1.1\r\nHost: a\r\n\r\n")
		reply, err := http.ReadResponse(in, &http.Request{Method: http.MethodHead})
		if err == nil {
			reply.Body.Close()
		}
		return err
	}
	w.check(ask())
	w.run(owner, "unpublish", folders[0])
	if ask() == nil {
		t.Error("a connection that was kept open still reads the folder")
	}
	if other := w.run(owner, "publish", folders[1]); other == link {
		t.Error("another folder of that name got the old link")
	}
}

func TestAProgramLearnsWhoseLinkWasUsed(t *testing.T) {
	long.Test(t)
	w, owner, reader := newPair(t)
	own := w.publish(owner).host
	bos := w.run(owner, "link", "add", "library", "bo")
	web := httptest.NewServer(http.HandlerFunc(func(out http.ResponseWriter, r *http.Request) { fmt.Fprint(out, r.Header[readerField(owner)]) }))
	defer web.Close()
	w.run(owner, "serve", "library", "80", web.URL, "--tell-reader", "header")
	field := readerField(owner)
	if w.run(owner, "serve", "library", "80", web.URL, "--tell-reader", "header"); readerField(owner) != field {
		t.Error("repeating the command has changed the header's name")
	}
	w.expect(reader, bos, "[bo]")
	w.expect(reader, own, "[]")

	listener, err := mesh.Router{Dir: owner.Dir}.Listen(w.ctx, "tcp", "library:7")
	w.check(err)
	defer listener.Close()
	for host, want := range map[string]string{bos: "bo", own: ""} {
		near, err := reader.Dial(w.ctx, "tcp", host, 7)
		w.check(err)
		defer near.Close()
		far, err := listener.Accept()
		w.check(err)
		defer far.Close()
		if got := mesh.Reader(far); got != want {
			t.Errorf("a Go program was told %q, not %q", got, want)
		}
	}
}
