package browser

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"lanternwick.org/wick/internal/harness/long"
)

func TestAPageStartsNoProgram(t *testing.T) {
	long.Test(t)
	const page = `<iframe></iframe><script>
const wait = () => new Promise(done => setTimeout(done, 700));
const frame = document.querySelector("iframe"), told = new Promise(done => onmessage = done);
(async () => {
	frame.src = URL.createObjectURL(new Blob(["<script>parent.postMessage('', '*')<\/script>"], {type: "text/html"}));
	await told;
	frame.src = "%s";
	await wait();
	await fetch("/tell?name=tried&value=yes");
	location = "mailto:a@example.invalid";
})()</script>`
	// Only the run in a namespace has these folders, and starts a browser.
	const programs, started = "/mnt/programs", "/mnt/started"
	const mailer = "#!/bin/sh\necho \"$*\" >>" + started + "\n"
	desktop := map[string]string{
		programs + "/xdg-email": mailer, programs + "/xdg-open": mailer,
		"/mnt/.local/share/applications/mailer.desktop": "[Desktop Entry]\nType=Application\nName=Mailer\nExec=" + programs + "/xdg-email %u\n",
		"/mnt/.config/mimeapps.list":                    "[Default Applications]\nx-scheme-handler/mailto=mailer.desktop\n",
	}
	for name, framed := range map[string]string{"top": "about:blank", "frame": "mailto:a@example.invalid", "redirect": "/onward", "incognito": "about:blank"} {
		t.Run(name, func(t *testing.T) {
			if os.Getenv("WICK_TEST_NAMESPACE") != "" {
				t.Setenv("PATH", programs+":"+os.Getenv("PATH"))
			}
			serve := func(_ *findings, w http.ResponseWriter, r *http.Request) {
				for path, text := range desktop {
					_ = os.MkdirAll(filepath.Dir(path), 0o700)
					_ = os.WriteFile(path, []byte(text), 0o700)
				}
				if r.URL.Path == "/onward" {
					http.Redirect(w, r, "mailto:a@example.invalid", http.StatusFound)
				} else {
					fmt.Fprintf(w, page, framed)
				}
			}
			watch := func(t *testing.T, f *findings) {
				f.await(t, func() {}, "tried")
				time.Sleep(2 * time.Second)
				if with, err := os.ReadFile(started); err == nil {
					t.Errorf("a program was started with %s", with)
				}
			}
			if name == "incognito" {
				inChromiumWindow(t, "--incognito", "http://"+other+"/", serve, watch)
			} else {
				inEachBrowser(t, "http://"+other+"/", serve, watch)
			}
		})
	}
}
