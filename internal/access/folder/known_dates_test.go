//go:build unix

package folder

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"lanternwick.org/wick/internal/harness/knownbug"
)

func TestWhoeverTakesOnlyLaterDatesSeesEachEdit(t *testing.T) {
	h := folderOf(t, nil)
	var copied time.Time
	var breach error
	for _, text := range "abcdefgaba" {
		put(t, h, "a.txt", string(text))
		date, err := http.ParseTime(head(h, "/a.txt").Get("Last-Modified"))
		must(t, err)
		if !date.After(copied) {
			breach = fmt.Errorf("an edit took the date from %v to %v", copied, date)
		}
		copied = date
	}
	knownbug.Expect(t, "rclone-misses-edit", breach)
}

func TestABrowserAsksForEveryFileEachTime(t *testing.T) {
	h := folderOf(t, nil)
	put(t, h, "a.css", "p {}")
	reply := get(h, "/a.css")
	if reply.Code != http.StatusOK {
		t.Fatal(reply.Code)
	}
	var breach error
	if kept := reply.Header().Get("Cache-Control"); kept != "no-cache" {
		breach = fmt.Errorf("a style has %s", kept)
	}
	knownbug.Expect(t, "styles-stay-a-minute-old", breach)
}
