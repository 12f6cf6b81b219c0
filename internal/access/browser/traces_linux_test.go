package browser

import (
	"fmt"
	"io/fs"
	"net/http"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"lanternwick.org/wick/internal/harness/long"
)

// awaitFile returns the first file under the disk's stand-in, or else in memory, that has a text.
func awaitFile(t *testing.T, ending, text string) (found string) {
	for giveUp := time.Now().Add(time.Minute); time.Now().Before(giveUp); time.Sleep(200 * time.Millisecond) {
		for _, top := range []string{"/mnt", sharedMemory} {
			_ = filepath.WalkDir(top, func(path string, entry fs.DirEntry, err error) error {
				if err == nil && found == "" && entry.Type().IsRegular() && strings.HasSuffix(path, ending) && !strings.Contains(strings.ToLower(path), "cache") {
					if content, _ := os.ReadFile(path); strings.Contains(string(content), text) {
						found = path
					}
				}
				return nil
			})
		}
		if found != "" {
			return found
		}
	}
	t.Fatal("the browser wrote no such file")
	return ""
}

func TestADownloadStaysInMemoryUntilTheReaderAgrees(t *testing.T) {
	long.Test(t)
	const text = "unmistakable-essay-text"
	for name, kind := range map[string]string{"picture": "image/webp", "other": "application/octet-stream", "archive": "application/zip"} {
		t.Run(name, func(t *testing.T) {
			inEachBrowser(t, "http://"+other+"/", func(f *findings, w http.ResponseWriter, r *http.Request) {
				if r.URL.Path != "/leaflet" {
					_ = os.MkdirAll("/mnt/Downloads", 0o700)
					fmt.Fprint(w, `<a id=link href=leaflet download></a><script>link.click()</script>`)
					return
				}
				w.Header().Set("Content-Type", kind)
				fmt.Fprint(w, strings.Repeat(text, 5000))
				f.note("sent", "yes")
			}, func(t *testing.T, f *findings) {
				f.await(t, nil, "sent")
				time.Sleep(time.Second)
				if path := awaitFile(t, "", text); !strings.HasPrefix(path, sharedMemory) {
					t.Errorf("the page has left %s", path)
				}
				// The question must not offer the folder in memory, where the file would be lost.
				f.await(t, func() {
					run(t, "xdotool", "sleep", "1", "mousemove", "400", "300", "sleep", "1", "key", "alt+s", "sleep", "2")
					if names, _ := filepath.Glob("/mnt/Downloads/leaflet*"); len(names) > 0 && !strings.HasSuffix(names[0], ".crdownload") {
						f.note("saved", "yes")
					}
				}, "saved")
			})
		})
	}
}

func TestACrashedTabIsDumpedOnlyInMemory(t *testing.T) {
	long.Test(t)
	b, err := Find("chromium")
	if err != nil || long.SkipHeavy() {
		t.Skip("needs time, and chromium")
	}
	inBrowser(t, b, "http://"+diary+"/", func(_ *findings, w http.ResponseWriter, _ *http.Request) {
		fmt.Fprint(w, `<script>"ab".repeat(1e8).split("")</script>`)
	}, func(t *testing.T, _ *findings) {
		if path := awaitFile(t, ".dmp", ""); !strings.HasPrefix(path, sharedMemory) {
			t.Errorf("the tab's memory is in %s", path)
		}
	})
}

// Firefox gives each download's address to GIO, which hands it to the desktop's store unless it is told to work alone.
func TestABrowserIsKeptFromTheDesktopsNotesOnFiles(t *testing.T) {
	t.Setenv("GIO_USE_VFS", "gvfs")
	program, seen := filepath.Join(t.TempDir(), "firefox"), &strings.Builder{}
	must(t, os.WriteFile(program, []byte("#!/bin/sh\necho $GIO_USE_VFS\n"), 0o700))
	b, err := Find(program)
	must(t, err)
	must(t, b.Run(t.Context(), Session{Profiles: t.TempDir(), Proxy: netip.MustParseAddrPort("127.0.0.1:0"), Stdout: seen}))
	if seen.String() != "local\n" {
		t.Errorf("the browser is to use %q", seen)
	}
}
