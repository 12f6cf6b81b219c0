package browser

import (
	"bufio"
	"context"
	_ "embed"
	"fmt"
	"io/fs"
	"maps"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"lanternwick.org/wick/internal/access/control"
	"lanternwick.org/wick/internal/access/proxy"
	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/harness/isolate"
	"lanternwick.org/wick/internal/harness/long"
	"lanternwick.org/wick/internal/stream"
	"lanternwick.org/wick/internal/stream/relay"
)

//go:embed testdata/page.html
var page string

// isolated runs the test again in namespaces of its own, and reports whether this is that run.
// There the whole Internet is one interface that leads nowhere.
func isolated(t *testing.T) bool {
	for _, program := range []string{"Xvfb", "xdotool"} {
		if _, err := exec.LookPath(program); err != nil {
			t.Skip("needs", program)
		}
	}
	if !isolate.Test(t) {
		return false
	}
	resolvConf := filepath.Join(t.TempDir(), "resolv.conf")
	must(t, os.WriteFile(resolvConf, []byte("nameserver 192.0.2.1\noptions timeout:1 attempts:1\n"), 0o600))
	must(t, unix.Mount(resolvConf, "/etc/resolv.conf", "", unix.MS_BIND, ""))
	// The uplink would gain an IPv6 address a second or two later, and only the tests of such a change should meet one.
	_ = os.WriteFile("/proc/sys/net/ipv6/conf/default/disable_ipv6", []byte("1"), 0o600) // some kernels have no IPv6
	for _, line := range []string{
		"link add uplink up arp off type veth peer name provider", "link set provider up",
		"address add 192.0.2.2/24 dev uplink", "route add default via 192.0.2.1",
	} {
		run(t, "ip", strings.Fields(line)...)
	}
	return true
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

	labels   sync.Map // of each connection to the sites, by its address
	pictures atomic.Int32
	release  chan struct{} // the pictures of an album wait for this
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

const albumSize = 50

// serveMesh returns a proxy for two sites, which try to learn all they can.
func (f *findings) serveMesh(t *testing.T) netip.AddrPort {
	own, err := net.Listen("tcp", ":0")
	must(t, err)
	go relay.Accept(t.Context(), own, func(context.Context, net.Conn) { f.note("own ports", "reached") })
	return f.proxyTo(t, func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Type", "text/html")
		switch {
		case r.URL.Path == "/tell":
			f.note(r.FormValue("name"), r.FormValue("value"))
		case r.URL.Path == "/nickname":
			f.note("nickname", "confirmed")
		case r.URL.Path == "/picture":
			f.note("picture from "+r.Host, "asked")
		case r.URL.Path == "/frame" && r.Host == diary:
			f.note("own frame", "asked")
		case r.URL.Path == "/frame":
			fmt.Fprint(w, `<script>fetch("/tell?name=link to a frame&value=" + location.ancestorOrigins[0])</script>`)
		case r.URL.Path == "/script":
			w.Header().Set("Content-Type", "text/javascript")
			fmt.Fprint(w, `fetch("/tell?name=link to a script&value=" + location.host)`)
		case r.URL.Path == "/socket":
			f.note("socket origin", r.Header.Get("Origin"))
		case r.URL.Path == "/album":
			if f.note("album", "begun"); f.pictures.Add(1) == albumSize {
				f.note("whole album", "asked")
			}
			<-f.release
		case r.URL.Path == "/again":
			f.note("cookie", "["+r.Header.Get("Cookie")+"]")
		case r.URL.Path == "/form":
			f.note("form origin", r.Header.Get("Origin"))
			f.note("form referrer", r.Referer())
			w.Header().Set("Referrer-Policy", "unsafe-url")
			fmt.Fprintf(w, `<script>location = "http://%s/linked"</script>`, other)
		case r.URL.Path == "/linked":
			f.note("referrer", r.Referer())
			w.Header().Set("Set-Cookie", "login=1; Max-Age=3600")
			fmt.Fprintf(w, `<body><script>fetch("/tell?name=referrer&value=" + document.referrer).then(() => {
				for (let i = 0; i < %d; i++) document.body.insertAdjacentHTML("beforeend", "<p><img height=900 src=/album?" + i + ">") })</script>`, albumSize)
		case r.Host == typed && r.URL.Path != "/favicon.ico":
			f.note("typed", r.URL.Path)
		case r.URL.Path == "/":
			f.note("language", r.Header.Get("Accept-Language")[:2])
			fmt.Fprint(w, strings.NewReplacer("PORT", fmt.Sprint(own.Addr().(*net.TCPAddr).Port), "OTHER", other).Replace(page))
		}
	})
}

// proxyTo returns a router's proxy, through which every link leads to one server.
func (f *findings) proxyTo(t *testing.T, server http.HandlerFunc) netip.AddrPort {
	sites := httptest.NewServer(server)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	go proxy.Proxy{
		Expand: expand,
		Open: func(ctx context.Context, host string, port uint16) (control.Stream, error) {
			if !strings.HasSuffix(host, claim.Suffix) || port != 80 && port != 81 {
				if strings.HasPrefix(host, "www.google.") || strings.Contains(host, "duckduckgo") {
					f.note("search engine", "asked")
				}
				return nil, control.ErrBadHost
			}
			conn, err := net.Dial("tcp", sites.Listener.Addr().String())
			if err != nil {
				return nil, err
			}
			f.labels.Store(conn.LocalAddr().String(), stream.VisitOf(ctx))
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

func newSession(b Browser, proxy netip.AddrPort) Session {
	s := Session{Profiles: "/mnt", Proxy: proxy, Secure: true}
	if b.kind.name == "chromium" {
		s.Args = []string{"--no-sandbox"} // it refuses to start as root otherwise
	}
	return s
}

// browse has a German reader in Tokyo open a secret link, type another, close the browser and come back.
// Run returns once the browser has ended, which the end of its context asks for.
func browse(t *testing.T, b Browser, guarded bool, runBrowser func(context.Context, Session) error) map[string]string {
	f := &findings{all: map[string]string{}, release: make(chan struct{})}
	f.watchUplink(t)
	startScreen(t)
	for name, value := range map[string]string{"HOME": "/mnt", "TMPDIR": "/mnt", "TZ": "Asia/Tokyo", "LANGUAGE": "de", "LANG": "de_DE.UTF-8"} {
		t.Setenv(name, value)
	}
	s := newSession(b, f.serveMesh(t))
	if guarded && b.kind.showsSecureHost { // a secure page has more to try
		s.Args = append(s.Args, secureFlag(&url.URL{Host: diary}))
	}
	start := func(link string) (stop func()) {
		ctx, cancel := context.WithCancel(t.Context())
		ended, s := make(chan error), s
		s.Link = link
		go func() { ended <- runBrowser(ctx, s) }()
		return func() {
			cancel()
			if err := <-ended; guarded {
				must(t, err)
			}
		}
	}
	stop := start("http://" + diary + "/")
	if f.await(t, nil, "album"); guarded {
		f.await(t, nil, "whole album")
	}
	if close(f.release); !guarded {
		f.pictures.Store(albumSize) // the rest come too late to count
	}
	f.Lock()
	delete(f.all, "search engine") // so far only the browser's own errands
	f.Unlock()
	// A busy browser may miss keys, and nothing says when it is ready for them.
	f.await(t, func() { typeAddress(t, typed) }, "typed", "search engine")
	time.Sleep(time.Second)
	stop()
	for _, text := range []string{"unmistakable-essay-text", diary[:63], typed[:63], shortOf(diary)[:63], shortOf(typed)[:63]} {
		f.noteFilesWith(t, text)
	}
	if guarded {
		stop = start("http://" + other + "/again")
		f.await(t, nil, "cookie")
		stop()
	}
	t.Log(f.snapshot())
	return f.snapshot()
}

func typeAddress(t *testing.T, text string) {
	run(t, "xdotool", "mousemove", "400", "400", "click", "1", "sleep", "1", "key", "ctrl+l", "sleep", "1", "type", text)
	run(t, "xdotool", "sleep", "1", "key", "Return")
}

func (f *findings) noteFilesWith(t *testing.T, text string) {
	for _, top := range []string{"/mnt", sharedMemory} {
		must(t, filepath.WalkDir(top, func(path string, entry fs.DirEntry, err error) error {
			if err == nil && entry.Type().IsRegular() {
				if content, _ := os.ReadFile(path); strings.Contains(path+string(content), text) {
					f.note("left on the disk", entry.Name())
				}
			}
			return nil // the control's last processes may still be removing files
		}))
	}
}

// plainCommand is the control: a profile of its own and the proxy, and nothing else.
func plainCommand(t *testing.T, b Browser, s Session) *exec.Cmd {
	if b.kind.name == "chromium" {
		return exec.Command(b.program, append(s.Args, "--no-first-run", "--user-data-dir=/mnt/plain", "--proxy-server="+s.Proxy.String(), s.Link)...)
	}
	_, quiet, _ := strings.Cut(firefoxPreferences, "only show errors.")
	must(t, os.WriteFile("/mnt/user.js", []byte(quiet+`user_pref("network.proxy.type", 1);`+firefoxProxy(s.Proxy)), 0o600))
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
	long.Test(t)
	want := map[string]string{
		"direct": "", "own ports": "", "referrer": "", "search engine": "",
		"typed": "/", "language": "en en-US,en en-US 1,234.5", "zone": "0", "secure": "32",
		"nickname": "", "link to a frame": "", "link to a script": "", "socket origin": "http://" + claim.Address{1}.Host(),
		"whole album": "asked", "left on the disk": "",
	}
	for _, k := range kindsOnLinux {
		for _, mode := range []string{"guarded", "control"} {
			t.Run(k.name+"-"+mode, func(t *testing.T) {
				b, err := Find(k.name)
				if err != nil || long.SkipHeavy() {
					t.Skip("needs time, and", k.name)
				}
				if !isolated(t) {
					return
				}
				isolate.Empty(t, "/mnt", sharedMemory) // not t.TempDir: the control is still writing when the test ends
				runBrowser := b.Run
				if chooseGerman(t, "/mnt/chromium", "/mnt/firefox"); mode == "control" {
					chooseGerman(t, "/mnt/plain", "/mnt")
					runBrowser = func(ctx context.Context, s Session) error {
						plain := plainCommand(t, b, s)
						context.AfterFunc(ctx, func() { _ = plain.Process.Signal(os.Interrupt) })
						return plain.Run()
					}
				}
				got := browse(t, b, mode == "guarded", runBrowser)
				for name, safe := range want {
					if (got[name] == safe) != (mode == "guarded") {
						t.Errorf("%s: got %q, where %q is safe", name, got[name], safe)
					}
				}
				for _, name := range []string{"picture from " + diary, "picture from " + other, "own frame"} {
					if got[name] == "" {
						t.Errorf("no %s was asked for", name)
					}
				}
				if mode == "guarded" && got["cookie"] != "[login=1]" {
					t.Errorf("after a restart, the cookies were %s", got["cookie"])
				}
				if got["address"] != diary || got["form origin"] != "http://"+diary || got["form referrer"] != "http://"+diary+"/" {
					t.Errorf("the site was called %q by scripts and %q and %q by forms", got["address"], got["form origin"], got["form referrer"])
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

// kindsOnLinux leaves out Edge, which wick looks for only where Windows installs it.
var kindsOnLinux = slices.DeleteFunc(slices.Clone(kinds), func(k kind) bool { return k.name == "edge" })
