//go:build unix

package folder

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"lanternwick.org/wick/internal/harness/knownbug"
)

func TestDatesGoForwardAfterAnOldDisk(t *testing.T) {
	dateOf := func(h *Handler, text string) time.Time {
		put(t, h, "a.txt", text)
		date, err := http.ParseTime(head(h, "/a.txt").Get("Last-Modified"))
		must(t, err)
		return date
	}
	h := published(t, t.TempDir())
	old := restarted(h)
	for _, text := range "xyz" {
		dateOf(h, string(text))
	}
	var breach error
	if copied, date := dateOf(h, "c"), dateOf(old, "d"); !date.After(copied) {
		breach = fmt.Errorf("an edit took the date from %v to %v", copied, date)
	}
	knownbug.Expect(t, "old-disk-sets-dates-back", breach)
}
