package browser

import (
	"context"
	"net/http"
	"strings"
	"testing"

	"lanternwick.org/wick/internal/harness/isolate"
)

func TestChromiumsAddressBarSearchesAtTheHomePage(t *testing.T) {
	b, err := Find("chromium")
	if err != nil || testing.Short() {
		t.Skip("needs time, and chromium")
	}
	if !isolated(t) {
		return
	}
	isolate.Empty(t, "/mnt", sharedMemory)
	startScreen(t)
	t.Setenv("HOME", "/mnt")
	f := &findings{all: map[string]string{}}
	s := newSession(b, f.proxyTo(t, http.NotFound))
	s.Secure, s.Home = false, func(secret string) http.Handler {
		return http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
			f.note(strings.Replace(r.URL.Path, secret, "SECRET", 1)+r.FormValue("q"), "asked")
		})
	}
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	ended := make(chan error)
	go func() { ended <- b.Run(ctx, s) }()
	f.await(t, nil, "/SECRET/")
	f.await(t, func() { typeAddress(t, "salt & lamps") }, "/SECRET/searchsalt & lamps")
	f.Lock()
	clear(f.all)
	f.Unlock()
	f.await(t, func() { run(t, "xdotool", "key", "alt+Home") }, "/SECRET/")
	stop()
	must(t, <-ended)
}
