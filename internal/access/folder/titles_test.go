//go:build unix

package folder

import (
	"strings"
	"testing"

	"lanternwick.org/wick/internal/access/filelist"
)

func TestATextHasItsTitleInItsTabItsListAndTheFeed(t *testing.T) {
	h := folderOf(t, map[string]string{"essays/tides.md": "# Salt <Water>\n", "essays/held.md": "---\nauthor: Ada\n---\n# Unpublished\n", "index.md": "# Review"})
	h.Listed = true
	feed := get(h, filelist.FeedPath).Body.String()
	list, front, essay := get(h, "/essays/").Body.String(), get(h, "/").Body.String(), get(h, "/essays/tides.md", "Accept", "text/html").Body.String()
	for page, wants := range map[string][]string{
		feed: {">Salt &lt;Water&gt;<"}, front: {"<title>Review<"},
		list: {"<title>essays<", `<a href="/">`, ">Salt &lt;Water&gt;</a>"}, essay: {"<title>Salt &lt;Water&gt;<", `<a href="/">`},
	} {
		for _, want := range wants {
			if !strings.Contains(page, want) || strings.Contains(page, "Unpublished") {
				t.Errorf("no %q, or a title that is held back, in\n%s", want, page)
			}
		}
	}
}

func TestAFeedIsSortedAsPeopleCount(t *testing.T) {
	if entries := feedOf(t, folderOf(t, map[string]string{"10.txt": "a", "2.txt": "b"})).Entries; entries[0].Title != "2" {
		t.Errorf("the feed has %v", entries)
	}
}
