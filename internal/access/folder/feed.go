package folder

import (
	"cmp"
	"crypto/sha256"
	"encoding/xml"
	"fmt"
	"net/http"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/maruel/natural"

	"lanternwick.org/wick/internal/access/filelist"
	"lanternwick.org/wick/internal/core/edition"
)

// fittings are the files of a site that nobody reads.
var fittings = []string{
	"*.css", "*.js", "*.mjs", "*.map", "*.ico", "*.woff", "*.woff2", "*.ttf", "*.otf", "*.eot", "*-webfont.svg", "*.webmanifest",
	"404.html", "robots.txt", "cname", "sitemap.xml", "sitemap.xml.gz", "index.xml", "search_index.json", // generators add these
}

type atomFeed struct {
	XMLName xml.Name `xml:"http://www.w3.org/2005/Atom feed"`
	atomEntry
	Author  string      `xml:"author>name"`
	Entries []atomEntry `xml:"entry"`
}

type atomEntry struct {
	ID    string `xml:"id"`
	Title string `xml:"title"`
	Link  struct {
		Href string `xml:"href,attr"`
	} `xml:"link"`
	Updated time.Time `xml:"updated"`
}

// serveFeed tells no more than the list does. Its entries are in the order of their names, and
// each date is made up from the content, so it shows neither when nor in which order they were written.
func (v *view) serveFeed(w http.ResponseWriter, r *http.Request) {
	if _, _, ok := v.mayList(w, r); !ok {
		return
	}
	feed, done, err := v.share(v.errand, fmt.Sprint("feed ", v.holder.Edition().Latest()), func() (text []byte, err error) {
		e := v.holder.Edition()
		var texts []filelist.Entry
		v.errand.aside(elsewhere, func() {
			for name, content := range e.List(v.Folder) {
				if content.Kind == edition.File && isMarkdown(name) && len(texts) < filelist.MaxFeedEntries {
					texts = append(texts, entryOf(name, content))
				}
			}
		})
		titles := v.titlesOf(texts)
		v.errand.aside(elsewhere, func() { text, err = v.feed(e, titles) })
		return text, err
	})
	defer done()
	if err != nil {
		unavailable(w)
		return
	}
	w.Header().Set("Content-Type", "application/atom+xml; charset=utf-8")
	v.sendList(w, r, feed, false)
}

func (h *Handler) feed(e edition.Edition, titles titles) ([]byte, error) {
	site := tagUnder(h.FeedKey, sha256.Sum256([]byte(filelist.FeedPath)))[:8]
	entry := func(name string, sum [sha256.Size]byte) (entry atomEntry) {
		entry.ID, entry.Updated = fmt.Sprintf("wick:%x/%s", site, filelist.Escape(name)), tagUnder(h.FeedKey, sum).dateAfter(time.Time{})
		if IsFrontPage(path.Base(name)) && !h.OneFile {
			name, _ = path.Split(name)
		}
		entry.Title, entry.Link.Href = cmp.Or(titles[sum], titleAfter(name)), "/"+filelist.Escape(name)
		return entry
	}
	var entries []atomEntry
	whole := sha256.New()
	for name, content := range e.List(h.Folder) {
		if content.Kind != edition.File || matchesAny(fittings, path.Base(name)) || entryOf(name, content).IsWithheldFront() {
			continue
		}
		fmt.Fprintln(whole, entryOf(name, content))
		if len(entries) <= filelist.MaxFeedEntries {
			entries = append(entries, entry(name, content.Sum))
		}
	}
	slices.SortStableFunc(entries, func(a, b atomEntry) int { return natural.Compare(a.Link.Href, b.Link.Href) }) // 2 before 10
	top := entry("", [sha256.Size]byte(whole.Sum(nil)))
	feed := atomFeed{atomEntry: top, Author: "Anonymous", Entries: entries}
	feed.Title = "Published files"
	if len(entries) <= filelist.MaxFeedEntries {
		if text, err := xml.Marshal(feed); err != nil || len(text) < filelist.MaxFeedBytes {
			return text, err
		}
	}
	feed.Entries = []atomEntry{top}
	return xml.Marshal(feed)
}

// titleAfter makes a title of a file's or a directory's name.
func titleAfter(name string) string {
	if name == "" {
		return "Front page"
	}
	return strings.NewReplacer("-", " ", "_", " ").Replace(path.Base(strings.TrimSuffix(name, path.Ext(name))))
}
