//go:build unix

package folder

import (
	"encoding/xml"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"lanternwick.org/wick/internal/access/filelist"
	"lanternwick.org/wick/internal/harness/long"
)

func feedOf(t *testing.T, h *Handler) (feed atomFeed) {
	t.Helper()
	must(t, xml.Unmarshal(get(h, filelist.FeedPath).Body.Bytes(), &feed))
	return feed
}

func TestAFeedShowsNeitherTimesNorOrder(t *testing.T) {
	a, b := folderOf(t, map[string]string{"x": "1"}), folderOf(t, map[string]string{"d/y": "2"})
	first, _ := feedOf(t, a), feedOf(t, b)
	put(t, a, "d/y", "2")
	put(t, b, "x", "1")
	must(t, os.Chtimes(filepath.Join(b.Path, "x"), time.Unix(1e9, 0), time.Unix(1e9, 0)))
	if one, other := get(a, filelist.FeedPath).Body.String(), get(b, filelist.FeedPath).Body.String(); one != other || strings.Count(one, "<updated>1980-") != 3 {
		t.Errorf("the same files have the feeds\n%s\n%s", one, other)
	}
	put(t, a, "x", "edited")
	if was, is := first.Entries[0], feedOf(t, a).Entries[1]; is.ID != was.ID || is.Updated.Equal(was.Updated) {
		t.Errorf("an edit made %v of %v", is, was)
	}
}

func TestAFeedHasOnlyWhatReadersMayList(t *testing.T) {
	h := folderOf(t, map[string]string{
		"on-<lamps>.md": "1", "v1.2/index.html": "2", "look.css": "3", ".draft": "4", "signed.md": "---\nauthor: Ada\n---\n",
		"404.html": "5", "sitemap.xml": "6", "fonts/a.eot": "7",
	})
	h.Listed = true
	var got []string
	for _, e := range feedOf(t, h).Entries {
		got = append(got, e.Title, e.Link.Href)
	}
	if !slices.Equal(got, []string{"on <lamps>", "/on-%3Clamps%3E.md", "v1.2", "/v1.2/"}) {
		t.Errorf("got %q", got)
	}
	h.Listed = false
	if reply := get(h, filelist.FeedPath); reply.Code != http.StatusForbidden {
		t.Errorf("a site that lists no files gave %d %q", reply.Code, reply.Body)
	}
}

func TestARekeyChangesNoFeed(t *testing.T) {
	h := folderOf(t, map[string]string{"x": "1"})
	was := feedOf(t, h).Entries[0]
	h.TagKey = []byte("another")
	put(t, h, "y", "2")
	if is := feedOf(t, h).Entries[0]; is != was {
		t.Errorf("it made %v of %v", is, was)
	}
}

func TestAFeedThatReadersWouldCutHasOneEntryForTheWholeFolder(t *testing.T) {
	long.Test(t)
	deep, files := strings.Repeat(strings.Repeat("я", 100)+"/", 4), map[string]string{}
	for n := range filelist.MaxFeedBytes / (6 * len(deep)) { // an entry has the name twice, in escapes
		files[fmt.Sprint(deep, n)] = ""
	}
	h := folderOf(t, files)
	was := feedOf(t, h).Entries
	put(t, h, deep+"latest", "new")
	if is := feedOf(t, h).Entries; len(is) != 1 || is[0].Updated.Equal(was[0].Updated) {
		t.Errorf("the feed has %d entries, or the first does not show the new file", len(is))
	}
}
