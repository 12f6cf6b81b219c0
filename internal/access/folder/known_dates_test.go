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
