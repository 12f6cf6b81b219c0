package browser

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"golang.org/x/net/websocket"

	"lanternwick.org/wick/internal/harness/isolate"
	"lanternwick.org/wick/internal/harness/long"
)

// tellsAll sends its program all that a script can learn of its address.
const tellsAll = `<form id=form method=post action=/form></form><script>(async () => {
	const answer = await fetch("/moved")
	const socket = new WebSocket("ws://" + location.host + "/socket")
	const greeting = await new Promise(done => { socket.onmessage = e => done(e.data); socket.onclose = () => done("no socket") })
	const bare = await fetch("/plain", {credentials: "omit"}).then(r => r.text(), String)
	const all = [location.href, document.referrer, document.cookie, answer.url, [...answer.headers], JSON.stringify(performance.getEntries())]
	await fetch("/body", {method: "POST", body: all.join(" ")})
	await fetch("/tell?name=works&value=" + [await answer.text(), greeting, bare, location.pathname + location.search + location.hash.slice(1)])
	form.submit()
})()</script>`

// probes tries an alias in each way that another site's page has.
const probes = `<img src="http://ALIAS/probe"><iframe src="http://ALIAS/probe"></iframe><iframe src="http://ALIAS/probe?wick-pass=0"></iframe>
	<iframe src="/bounce"></iframe><img src="/bounce"><form id=form method=post target=inner action="http://ALIAS/probe"></form><iframe name=inner></iframe>
	<script>fetch("http://ALIAS/probe", {mode: "no-cors", credentials: "include"}); new WebSocket("ws://ALIAS/probe"); form.submit()
	onload = () => setTimeout(() => fetch("/tell?name=probed&value=yes"), 2000)</script>`

func TestAScriptCannotTellAProgramTheLink(t *testing.T) {
	long.Test(t)
	inEachBrowser(t, "http://"+diary+"/page?a#b", func(f *findings, w http.ResponseWriter, r *http.Request) {
		if asHolder(w, r) {
			return
		}
		f.note("cookies", r.Header.Get("Cookie"))
		switch r.URL.Path {
		case "/page":
			w.Header().Set("Set-Cookie", "login=1; Domain="+r.Host)
			fmt.Fprint(w, tellsAll)
		case "/moved":
			http.Redirect(w, r, "http://"+r.Host+"/plain", http.StatusFound)
		case "/plain":
			fmt.Fprint(w, "plain")
		case "/socket":
			websocket.Handler(func(c *websocket.Conn) {
				_, _ = io.WriteString(c, "socket")
				_, _ = io.Copy(io.Discard, c)
			}).ServeHTTP(w, r)
		case "/body":
			body, _ := io.ReadAll(r.Body)
			f.note("body", string(body))
		case "/form":
			f.note("form", r.Header.Get("Origin"))
			fmt.Fprintf(w, `<script>location = "http://%s/hostile"</script>`, other)
		case "/hostile":
			fmt.Fprint(w, strings.ReplaceAll(probes, "ALIAS", diarysAlias))
		case "/bounce":
			http.Redirect(w, r, "http://"+diarysAlias+"/probe", http.StatusFound)
		case "/probe":
			f.note("recognised", r.Method+" "+r.Header.Get("Accept"))
		}
	}, func(t *testing.T, f *findings) {
		f.await(t, nil, "probed")
		got := f.snapshot()
		if body := got["body"]; !strings.Contains(body, diarysAlias) || strings.Contains(body, diary[24:60]) || strings.Contains(body, shortOf(diary)[24:60]) || strings.Contains(body, passName) {
			t.Errorf("the program was sent %s", body)
		}
		for name, want := range map[string]string{"works": "plain,socket,plain,/page?ab", "form": "http://" + diary, "cookies": "login=1", "recognised": ""} {
			if got[name] != want {
				t.Errorf("%s: %q, not %q", name, got[name], want)
			}
		}
	})
}

func TestABookmarkUnderAnAliasOutlastsTheBrowser(t *testing.T) {
	long.Test(t)
	for _, k := range kindsOnLinux {
		t.Run(k.name, func(t *testing.T) {
			b, err := Find(k.name)
			if err != nil || long.SkipHeavy() {
				t.Skip("needs time, and", k.name)
			} else if !isolated(t) {
				return
			}
			isolate.Empty(t, "/mnt", sharedMemory)
			startScreen(t)
			t.Setenv("HOME", "/mnt")
			t.Setenv("TMPDIR", "/mnt")
			f := &findings{all: map[string]string{}}
			s := newSession(b, f.proxyTo(t, func(w http.ResponseWriter, r *http.Request) {
				if !asHolder(w, r) {
					f.note(r.URL.Path, r.Host)
					w.Header().Set("Content-Type", "text/html")
					fmt.Fprintf(w, `<title>Page</title><script>if (location.pathname == "/passed") location = "http://%s/marked"</script>`, diary)
				}
			}))
			s.Link = "http://" + typed + "/passed"
			watchBrowser(t, b, s, func() {
				f.await(t, nil, "/marked")
				f.await(t, func() {
					run(t, "xdotool", "sleep", "1", "mousemove", "400", "400", "click", "1", "sleep", "1", "key", "ctrl+d", "sleep", "2", "key", "Return")
					time.Sleep(saveEvery + 4*time.Second)
					if kept, _ := os.ReadFile(filepath.Join("/mnt", k.name, aliasesFile)); strings.Contains(string(kept), diary) {
						f.note("stored", "yes")
					}
				}, "stored")
			})
			f.noteFilesWith(t, shortOf(typed)[:63])
			if f.noteFilesWith(t, typed[:63]); f.snapshot()["left on the disk"] != "" {
				t.Errorf("a link without a bookmark is in %s", f.snapshot()["left on the disk"])
			}
			s.Link = "http://" + diarysAlias + "/again"
			watchBrowser(t, b, s, func() {
				f.await(t, func() {
					run(t, "xdotool", "sleep", "1", "mousemove", "400", "400", "click", "1", "key", "Tab", "Return")
				}, "/again")
			})
		})
	}
}

// fetchers has a browser ask for an alias in each way that is, or may be, the browser's own work and not its page's.
const fetchers = `<link rel=search type=application/opensearchdescription+xml title=t href=@search><link rel=manifest href=@manifest>
	<link rel=icon href=@icon><link rel=apple-touch-icon href=@touch><link rel=prefetch href=@prefetch><link rel=prerender href=@prerender>
	<link rel=preload as=fetch href=@preload><link rel=compression-dictionary href=@dictionary><link rel=stylesheet href=@style>
	<meta property=og:image content=@card><script type=speculationrules>{"prefetch": [{"urls": ["@rules"]}]}</script>
	<video src=@film poster=@poster autoplay muted><track default src=@track></video><object data=@object></object><embed src=@embed>
	<iframe name=near srcdoc="<a download href=/bounce></a><a download href=@download ping=@ping></a>"></iframe>
	<script>
	fetch("@empty", {mode: "no-cors", headers: {Accept: ""}}); fetch("@lasting", {mode: "no-cors", keepalive: true})
	new EventSource("@events"); navigator.sendBeacon("@beacon"); new FontFace("f", "url(@font)").load()
	if (navigator.mediaSession) navigator.mediaSession.metadata = new MediaMetadata({artwork: [{src: "@art"}]})
	onload = () => { for (link of near.document.links) link.click(); setTimeout(() => location = "/tell?name=probed&value=yes", 3000) }</script>`

func TestNoPageCanHaveTheBrowserAskForAnAlias(t *testing.T) {
	long.Test(t)
	inEachBrowser(t, "http://"+diary+"/page", func(f *findings, w http.ResponseWriter, r *http.Request) {
		if r.Host == diary && asHolder(w, r) {
			return
		}
		w.Header().Set("Content-Type", "text/html")
		switch r.URL.Path {
		case "/page":
			fmt.Fprintf(w, `<script>location = "http://%s/"</script>`, other)
		case "/":
			fmt.Fprint(w, strings.ReplaceAll(fetchers, "@", "http://"+diarysAlias+"/probe?"))
		case "/bounce":
			http.Redirect(w, r, "http://"+diarysAlias+"/probe?bounce", http.StatusFound)
		case "/probe":
			if !opensPage(r) { // a window of the same browser has the pass
				f.note("recognised", r.URL.RawQuery)
			}
		}
	}, func(t *testing.T, f *findings) {
		if f.await(t, nil, "probed"); f.snapshot()["recognised"] != "" {
			t.Errorf("the program was asked for %s", f.snapshot()["recognised"])
		}
	})
}
