package browser

import (
	"bufio"
	"context"
	_ "embed"
	"fmt"
	"maps"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"lanternwick.org/wick/internal/access/control"
	"lanternwick.org/wick/internal/access/proxy"
	"lanternwick.org/wick/internal/access/relay"
	"lanternwick.org/wick/internal/core/claim"
)

//go:embed testdata/page.html
var page string

var (
	diary = claim.Link{Block: claim.Address{1}, Secret: claim.Secret{1}}.Host()
	other = claim.Address{2}.Host()
	typed = claim.Link{Block: claim.Address{3}, Secret: claim.Secret{3}}.Host()
)

const inNamespace = "WICK_TEST_NAMESPACE"

// isolated runs the test again in namespaces of its own, and reports whether this is that run.
// There the whole Internet is one interface that leads nowhere.
func isolated(t *testing.T) bool {
	for _, program := range []string{"ip", "Xvfb", "xdotool"} {
		if _, err := exec.LookPath(program); err != nil {
			t.Skip("needs", program)
		}
	}
	if os.Getenv(inNamespace) == "" {
		again := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$", "-test.v")
		again.Env = append(os.Environ(), inNamespace+"=1")
		// The browser's many processes end with the namespace's first.
		again.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWNET | syscall.CLONE_NEWPID, Unshareflags: syscall.CLONE_NEWNS, Pdeathsig: syscall.SIGKILL}
		out, err := again.CombinedOutput()
		if again.Process == nil {
			t.Skip("needs root, for namespaces:", err)
		}
		if t.Logf("%s", out); err != nil {
			t.Fail()
		}
		return false
	}
	must(t, unix.Mount("proc", "/proc", "proc", 0, ""))
	resolvConf := filepath.Join(t.TempDir(), "resolv.conf")
	must(t, os.WriteFile(resolvConf, []byte("nameserver 192.0.2.1\noptions timeout:1 attempts:1\n"), 0o600))
	must(t, unix.Mount(resolvConf, "/etc/resolv.conf", "", unix.MS_BIND, ""))
	for _, line := range []string{
		"link set lo up", "link add uplink up arp off type veth peer name provider", "link set provider up",
		"address add 192.0.2.2/24 dev uplink", "route add default via 192.0.2.1",
	} {
		run(t, "ip", strings.Fields(line)...)
	}
	return true
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func run(t *testing.T, program string, args ...string) {
	t.Helper()
	if out, err := exec.Command(program, args...).CombinedOutput(); err != nil {
		t.Fatalf("%s %v: %v\n%s", program, args, err, out)
	}
}

// findings are what the mock servers have learnt about the reader.
type findings struct {
	sync.Mutex
	all map[string]string
}

func (f *findings) note(name, value string) {
	f.Lock()
	defer f.Unlock()
	if !strings.Contains(f.all[name], value) {
		f.all[name] = strings.TrimSpace(f.all[name] + " " + value)
	}
}

func (f *findings) snapshot() map[string]string {
	f.Lock()
	defer f.Unlock()
	return maps.Clone(f.all)
}

// await calls prompt, if there is one, every 20 s until one of the findings is there.
func (f *findings) await(t *testing.T, prompt func(), names ...string) {
	t.Helper()
	var prompted time.Time
	for giveUp := time.Now().Add(2 * time.Minute); time.Now().Before(giveUp); time.Sleep(50 * time.Millisecond) {
		for _, name := range names {
			if f.snapshot()[name] != "" {
				return
			}
		}
		if prompt != nil && time.Since(prompted) > 20*time.Second {
			prompt()
			prompted = time.Now()
		}
	}
	t.Fatalf("no %v in %v", names, f.snapshot())
}

// watchUplink notes all TCP and UDP that leaves the machine.
func (f *findings) watchUplink(t *testing.T) {
	const ipv4 = 0x0008 // in network order
	provider, err := net.InterfaceByName("provider")
	must(t, err)
	socket, err := unix.Socket(unix.AF_PACKET, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	must(t, err)
	must(t, unix.Bind(socket, &unix.SockaddrLinklayer{Protocol: ipv4, Ifindex: provider.Index}))
	go func() {
		for packet := make([]byte, 1500); ; {
			if n, _ := unix.Read(socket, packet); n > 24 && (packet[9] == unix.IPPROTO_TCP || packet[9] == unix.IPPROTO_UDP) {
				f.note("direct", fmt.Sprintf("%d/%v:%d", packet[9], net.IP(packet[16:20]), int(packet[22])<<8|int(packet[23])))
			}
		}
	}()
}

// serveMesh returns a proxy for two sites, the first of which tries to learn all it can.
func (f *findings) serveMesh(t *testing.T) netip.AddrPort {
	own, err := net.Listen("tcp", ":0")
	must(t, err)
	go relay.Accept(t.Context(), own, func(context.Context, net.Conn) { f.note("own ports", "reached") })
	sites := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Type", "text/html")
		switch {
		case r.URL.Path == "/tell":
			f.note(r.FormValue("name"), r.FormValue("value"))
		case r.URL.Path == "/form":
			f.note("form origin", r.Header.Get("Origin"))
			w.Header().Set("Referrer-Policy", "unsafe-url")
			fmt.Fprintf(w, `<script>location = "http://%s/linked"</script>`, other)
		case r.URL.Path == "/linked":
			f.note("referrer", r.Referer())
			fmt.Fprint(w, `<script>fetch("/tell?name=referrer&value=" + document.referrer).then(() => fetch("/tell?name=done&value=yes"))</script>`)
		case r.Host == typed && r.URL.Path != "/favicon.ico":
			f.note("typed", r.URL.Path)
		case r.URL.Path == "/":
			f.note("language", r.Header.Get("Accept-Language")[:2])
			fmt.Fprint(w, strings.ReplaceAll(page, "PORT", fmt.Sprint(own.Addr().(*net.TCPAddr).Port)))
		}
	}))
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	go proxy.Proxy{
		Expand: strings.NewReplacer("diary.wick", diary).Replace,
		Open: func(_ context.Context, host string, port uint16) (control.Stream, error) {
			if !strings.HasSuffix(host, claim.Suffix) || port != 80 {
				if strings.HasPrefix(host, "www.google.") || strings.Contains(host, "duckduckgo") {
					f.note("search engine", "asked")
				}
				return nil, control.ErrBadHost
			}
			conn, err := net.Dial("tcp", sites.Listener.Addr().String())
			if err != nil {
				return nil, err
			}
			return relay.Guard(conn).(control.Stream), nil
		},
	}.Serve(t.Context(), listener)
	return listener.Addr().(*net.TCPAddr).AddrPort()
}

func startScreen(t *testing.T) {
	// Every namespace has a screen 0, and they would overwrite one file with their keyboard maps.
	_ = unix.Mount("tmpfs", "/var/lib/xkb", "tmpfs", 0, "") // other systems keep it elsewhere
	screen := exec.Command("Xvfb", "-displayfd", "1", "-nolisten", "tcp", "-nolisten", "unix", "-screen", "0", "1280x900x24")
	out, err := screen.StdoutPipe()
	must(t, err)
	must(t, screen.Start())
	number, err := bufio.NewReader(out).ReadString('\n')
	must(t, err)
	t.Setenv("DISPLAY", ":"+strings.TrimSpace(number))
}

// browse has a German reader in Tokyo open a nickname, and then type a link.
func browse(t *testing.T, b Browser, command func(Session) *exec.Cmd) map[string]string {
	f := &findings{all: map[string]string{}}
	f.watchUplink(t)
	startScreen(t)
	// Not t.TempDir: the browser is still writing when the test ends.
	must(t, unix.Mount("tmpfs", "/mnt", "tmpfs", 0, ""))
	for name, value := range map[string]string{"HOME": "/mnt", "TMPDIR": "/mnt", "TZ": "Asia/Tokyo", "LANGUAGE": "de", "LANG": "de_DE.UTF-8"} {
		t.Setenv(name, value)
	}
	s := Session{Profiles: "/mnt", Proxy: f.serveMesh(t), Secure: []string{diary, "diary.wick"}, Link: "http://diary.wick/"}
	if b.kind.name == "chromium" {
		s.Args = []string{"--no-sandbox"} // it refuses to start as root otherwise
	}
	must(t, command(s).Start())
	f.await(t, nil, "done")
	f.Lock()
	delete(f.all, "search engine") // so far only the browser's own errands
	f.Unlock()
	// A busy browser may miss keys, and nothing says when it is ready for them.
	f.await(t, func() {
		run(t, "xdotool", "mousemove", "400", "400", "click", "1", "sleep", "1", "key", "ctrl+l", "sleep", "1", "type", typed)
		run(t, "xdotool", "sleep", "1", "key", "Return")
	}, "typed", "search engine")
	time.Sleep(time.Second)
	t.Log(f.snapshot())
	return f.snapshot()
}

// plainCommand is the control: a profile of its own and the proxy, and nothing else.
func plainCommand(t *testing.T, b Browser, s Session) *exec.Cmd {
	if b.kind.name == "chromium" {
		return exec.Command(b.program, append(s.Args, "--no-first-run", "--user-data-dir=/mnt/plain", "--proxy-server="+s.Proxy.String(), s.Link)...)
	}
	_, quiet, _ := strings.Cut(firefoxPreferences, "only show errors.")
	must(t, os.WriteFile("/mnt/user.js", []byte(quiet+`user_pref("network.proxy.type", 1);`+firefoxProxy(s)), 0o600))
	return exec.Command(b.program, "--profile", "/mnt", s.Link)
}

// chooseGerman leaves in the profile what its user might have chosen earlier.
func chooseGerman(t *testing.T, chromium, firefox string) {
	must(t, os.MkdirAll(chromium+"/Default", 0o700))
	must(t, os.MkdirAll(firefox, 0o700))
	must(t, os.WriteFile(chromium+"/Default/Preferences", []byte(`{"intl": {"accept_languages": "de", "selected_languages": "de"}}`), 0o600))
	must(t, os.WriteFile(firefox+"/prefs.js", []byte("\n"+`user_pref("intl.accept_languages", "de");`), 0o600))
}

func TestRealBrowsersKeepToTheMesh(t *testing.T) {
	want := map[string]string{
		"direct": "", "own ports": "", "referrer": "", "search engine": "",
		"typed": "/", "language": "en en-US,en en-US 1,234.5", "zone": "0", "secure": "32",
	}
	for _, k := range kinds {
		for _, mode := range []string{"guarded", "control"} {
			t.Run(k.name+"-"+mode, func(t *testing.T) {
				b, err := Find(k.name)
				if err != nil || testing.Short() {
					t.Skip("needs time, and", k.name)
				}
				if os.Getenv(inNamespace) == "" {
					t.Parallel()
				}
				if !isolated(t) {
					return
				}
				got := browse(t, b, func(s Session) *exec.Cmd {
					if mode == "control" {
						chooseGerman(t, "/mnt/plain", "/mnt")
						return plainCommand(t, b, s)
					}
					chooseGerman(t, "/mnt/chromium", "/mnt/firefox")
					cmd, err := b.Command(s)
					must(t, err)
					return cmd
				})
				for name, safe := range want {
					if (got[name] == safe) != (mode == "guarded") {
						t.Errorf("%s: got %q, where %q is safe", name, got[name], safe)
					}
				}
				if got["address"] != diary || got["form origin"] != "http://"+diary {
					t.Errorf("the site was called %q by scripts and %q by forms", got["address"], got["form origin"])
				}
			})
		}
	}
}

func TestOnlyKnownBrowsersAreStarted(t *testing.T) {
	folder := t.TempDir()
	t.Setenv("PATH", folder)
	for _, name := range []string{"firefox-esr", "lynx", "my-Chrome"} {
		must(t, os.WriteFile(filepath.Join(folder, name), nil, 0o700))
	}
	for choice, want := range map[string]string{"": "firefox", "Firefox": "firefox", folder + "/my-Chrome": "chromium", "chromium": "", "lynx": ""} {
		if b, err := Find(choice); b.kind.name != want || (err == nil) != (want != "") {
			t.Errorf("%q: %q, %v", choice, b.kind.name, err)
		}
	}
}
