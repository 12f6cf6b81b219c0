package browser

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"
)

func TestAPageStartsNoProgram(t *testing.T) {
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
	for name, framed := range map[string]string{"top": "about:blank", "frame": "mailto:a@example.invalid", "redirect": "/onward"} {
		t.Run(name, func(t *testing.T) {
			// Only the run in a namespace has this folder, and starts a browser.
			const programs, started = "/mnt/programs", "/mnt/started"
			if os.Getenv("WICK_TEST_NAMESPACE") != "" {
				t.Setenv("PATH", programs+":"+os.Getenv("PATH"))
			}
			inEachBrowser(t, "http://"+other+"/", func(_ *findings, w http.ResponseWriter, r *http.Request) {
				_ = os.MkdirAll(programs, 0o700)
				for _, program := range []string{"xdg-email", "xdg-open"} {
					_ = os.WriteFile(filepath.Join(programs, program), []byte("#!/bin/sh\necho \"$*\" >>"+started+"\n"), 0o700)
				}
				if r.URL.Path == "/onward" {
					http.Redirect(w, r, "mailto:a@example.invalid", http.StatusFound)
				} else {
					fmt.Fprintf(w, page, framed)
				}
			}, func(t *testing.T, f *findings) {
				f.await(t, func() {}, "tried")
				time.Sleep(2 * time.Second)
				if with, err := os.ReadFile(started); err == nil {
					t.Errorf("a program was started with %s", with)
				}
			})
		})
	}
}
