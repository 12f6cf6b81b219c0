package browser

import (
	"context"
	"fmt"
	"net/http"
	"testing"
	"time"

	"lanternwick.org/wick/internal/access/control"
	"lanternwick.org/wick/internal/harness/isolate"
	"lanternwick.org/wick/internal/harness/long"
)

// inEachBrowser opens a link whose pages come from serve, and lets watch follow what happens.
func inEachBrowser(t *testing.T, link string, serve func(*findings, http.ResponseWriter, *http.Request), watch func(*testing.T, *findings)) {
	for _, k := range kindsOnLinux {
		t.Run(k.name, func(t *testing.T) {
			b, err := Find(k.name)
			if err != nil || long.SkipHeavy() {
				t.Skip("needs time, and", k.name)
			}
			inBrowser(t, b, link, serve, watch)
		})
	}
}

// inChromiumWindow is inEachBrowser for the kind of window that a flag of Chromium's asks for.
func inChromiumWindow(t *testing.T, flag, link string, serve func(*findings, http.ResponseWriter, *http.Request), watch func(*testing.T, *findings)) {
	b, err := Find("chromium")
	if err != nil || long.SkipHeavy() {
		t.Skip("needs time, and chromium")
	}
	inBrowser(t, b, link, serve, watch, flag)
}

func inBrowser(t *testing.T, b Browser, link string, serve func(*findings, http.ResponseWriter, *http.Request), watch func(*testing.T, *findings), args ...string) {
	if !isolated(t) {
		return
	}
	isolate.Empty(t, "/mnt", sharedMemory)
	startScreen(t)
	t.Setenv("HOME", "/mnt")
	t.Setenv("TMPDIR", "/mnt")
	f := &findings{all: map[string]string{}, release: make(chan struct{})}
	s := newSession(b, f.proxyTo(t, func(w http.ResponseWriter, r *http.Request) {
		if w.Header().Set("Content-Type", "text/html"); r.URL.Path == "/tell" {
			f.note(r.FormValue("name"), r.FormValue("value"))
		} else {
			serve(f, w, r)
		}
	}))
	s.Link, s.Secure, s.Args = link, false, append(s.Args, args...)
	watchBrowser(t, b, s, func() { watch(t, f) })
}

// watchBrowser runs a browser until watch returns.
func watchBrowser(t *testing.T, b Browser, s Session, watch func()) {
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	ended := make(chan error)
	go func() { ended <- b.Run(ctx, s) }()
	watch()
	stop()
	must(t, <-ended)
}

// The page, a download and half of the pictures have begun to arrive. The other pictures have only been asked for.
func TestEverythingUnderWayOutlastsAChangeOfAddress(t *testing.T) {
	long.Test(t)
	const picture = `<svg xmlns="http://www.w3.org/2000/svg" width="9" height="9"/>`
	inEachBrowser(t, "http://"+other+"/", func(f *findings, w http.ResponseWriter, r *http.Request) {
		var first, second string
		switch r.URL.Path {
		case "/":
			first = `<!doctype html><script>download = fetch("/download").then(r => r.text()).catch(String)</script><body>`
			for i := range albumSize {
				first += fmt.Sprintf(`<img src="/%s?%d">`, []string{"begun.svg", "asked"}[i%2], i)
			}
			second = `<script>onload = async () => fetch("/tell?name=loaded&value=" + [await download, [...document.images].filter(i => i.naturalWidth).length])</script>`
		case "/download":
			first, second = "first", "-second"
		case "/begun.svg", "/asked":
			w.Header().Set("Content-Type", "image/svg+xml")
			if first, second = picture[:9], picture[9:]; r.URL.Path == "/asked" {
				first, second = "", picture
			}
		default:
			return
		}
		if first != "" {
			fmt.Fprint(w, first)
			_ = http.NewResponseController(w).Flush()
		}
		if f.pictures.Add(1) == albumSize+2 {
			f.note("everything", "asked")
		}
		<-f.release
		fmt.Fprint(w, second)
	}, func(t *testing.T, f *findings) {
		f.await(t, nil, "everything")
		run(t, "ip", "address", "add", "192.0.2.3/24", "dev", "uplink")
		run(t, "ip", "address", "delete", "192.0.2.2/24", "dev", "uplink")
		time.Sleep(3 * time.Second) // nothing says when a browser has noticed
		close(f.release)
		f.await(t, nil, "loaded")
		if got, want := f.snapshot()["loaded"], fmt.Sprint("first-second,", albumSize); got != want {
			t.Errorf("the download and the number of pictures were %q, not %q", got, want)
		}
	})
}

// A wiki logs its reader in. Then its own page, another site's, one that another site redirects, and a sandbox each send it a form.
// The browser was started at the wiki, and the other site tries to find that out.
func TestAPublicSiteKnowsItsOwnFormsAndNobodyKnowsTheStart(t *testing.T) {
	long.Test(t)
	sendForms(t, "/", "login=1")
}

func TestASiteKnowsItsOwnFormsWithoutACookie(t *testing.T) {
	long.Test(t)
	sendForms(t, "/start", "")
}

func sendForms(t *testing.T, start, cookie string) {
	form := func(to string) string {
		return fmt.Sprintf(`<form method=post action='http://%s'></form><script>document.forms[0].submit()</script>`, to)
	}
	inEachBrowser(t, "http://"+other+start, func(f *findings, w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodPost && r.Host == other {
			f.note(r.URL.Path, fmt.Sprint(r.Header.Get("Origin") == "http://"+other))
			f.note("referrer of "+r.URL.Path, fmt.Sprint(r.Referer() == "http://"+other+"/"))
		}
		switch r.Host + r.URL.Path {
		case other + "/start": // Chromium may open its first page before it has loaded the extension
			fmt.Fprint(w, `<script type=module>while (!await (await fetch("/label")).text()); location = "/"</script>`)
		case other + "/label":
			label, _ := f.labels.Load(r.RemoteAddr)
			fmt.Fprint(w, label)
		case other + "/":
			if cookie != "" {
				w.Header().Set("Set-Cookie", cookie)
			}
			fmt.Fprint(w, form(other+"/own"))
		case other + "/own":
			fmt.Fprint(w, form(diary+"/bounce"))
		case diary + "/bounce":
			http.Redirect(w, r, "http://"+other+"/redirected", http.StatusTemporaryRedirect)
		case other + "/redirected":
			w.Header().Set("Content-Security-Policy", "sandbox allow-forms allow-scripts")
			fmt.Fprint(w, form(other+"/sandboxed"))
		case other + "/sandboxed":
			fmt.Fprintf(w, `<script>location = "http://%s/forge"</script>`, diary)
		case diary + "/forge":
			fmt.Fprint(w, form(other+"/forged"))
		case other + "/forged":
			fmt.Fprintf(w, `<script>location = "http://%s/probe"</script>`, diary)
		case diary + "/probe":
			w.Header().Set("Content-Security-Policy", "upgrade-insecure-requests; img-src 'none'")
			fmt.Fprintf(w, `<script>schemes = [];
				document.onsecuritypolicyviolation = e => e.effectiveDirective == "img-src" && schemes.push(e.blockedURI.split(":")[0]) == 2 &&
					(location = "http://%[1]s/tell?name=told apart&value=" + (schemes[0] != schemes[1]));
				for (host of [%[1]q, %[2]q]) new Image().src = "http://" + host + "/"</script>`, other, typed)
		}
	}, func(t *testing.T, f *findings) {
		f.await(t, nil, "told apart")
		for name, want := range map[string]string{
			"/own": "true", "referrer of /own": "true", "/forged": "false", "referrer of /forged": "false",
			"/redirected": "false", "/sandboxed": "false", "told apart": "false",
		} {
			if got := f.snapshot()[name]; got != want {
				t.Errorf("%s: got %q, not %q", name, got, want)
			}
		}
	})
}

func TestNoKindOfWindowTellsASiteTheLinkOfTheLast(t *testing.T) {
	long.Test(t)
	for _, kind := range []string{"guest", "incognito"} {
		t.Run(kind, func(t *testing.T) {
			inChromiumWindow(t, "--"+kind, "http://"+diary+"/", func(_ *findings, w http.ResponseWriter, r *http.Request) {
				if r.Host == diary {
					fmt.Fprintf(w, `<script>location = "http://%s/"</script>`, other)
				} else {
					fmt.Fprint(w, `<script>fetch("/tell?name=referrer&value=[" + document.referrer + "]")</script>`)
				}
			}, func(t *testing.T, f *findings) {
				if f.await(t, nil, "referrer"); f.snapshot()["referrer"] != "[]" {
					t.Errorf("the second site read %s", f.snapshot()["referrer"])
				}
			})
		})
	}
}

// A reader turns a page of one site, and goes on to another, which embeds the first in every way.
func TestOnlyASitesOwnPagesShareItsVisit(t *testing.T) {
	long.Test(t)
	inEachBrowser(t, "http://"+typed+"/start", func(f *findings, w http.ResponseWriter, r *http.Request) {
		label, _ := f.labels.Load(r.RemoteAddr)
		f.note(r.URL.Path, fmt.Sprintf("[%s]", label))
		f.note("told", r.Header.Get(ownField)+r.Header.Get(control.VisitField))
		switch r.URL.Path {
		case "/start": // Chromium may open its first page before it has loaded the extension
			fmt.Fprintf(w, `<script type=module>while (!await (await fetch("/label")).text()); location = "http://%s/"</script>`, diary)
		case "/label":
			fmt.Fprint(w, label)
		case "/":
			fmt.Fprint(w, `<img src=/logo><script>onload = () => location = "/next"</script>`)
		case "/next":
			fmt.Fprintf(w, `<script>location = "http://%s/embeds"</script>`, other)
		case "/bounce":
			http.Redirect(w, r, "http://"+diary+"/redirected", http.StatusFound)
		case "/embeds":
			fmt.Fprintf(w, `<img src=//%[1]s/embedded><img src=/bounce><iframe src=//%[1]s/framed></iframe>
				<script>onload = () => fetch("/tell?name=loaded&value=yes")</script>`, diary)
		case "/framed":
			fmt.Fprint(w, `<img src=/in-frame>`)
		}
	}, func(t *testing.T, f *findings) {
		f.await(t, nil, "loaded")
		got := f.snapshot()
		for name, want := range map[string]string{"/logo": got["/"], "/next": got["/"], "/embedded": "[]", "/redirected": "[]", "/in-frame": got["/framed"], "told": ""} {
			if got[name] != want {
				t.Errorf("%s: got %s, not %s", name, got[name], want)
			}
		}
		if got["/"] == "[]" || got["/"] == got["/framed"] {
			t.Errorf("the page had the label %s, and the frame %s", got["/"], got["/framed"])
		}
	})
}
