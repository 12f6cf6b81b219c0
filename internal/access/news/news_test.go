package news

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"os"
	"strings"
	"testing"
	"testing/synctest"
	"unicode"

	utf "golang.org/x/text/encoding/unicode"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/member/store"
	"lanternwick.org/wick/internal/web/server"
)

var (
	here, there = claim.Address{1}.Host(), claim.BlockKey{2}.MainLink(claim.Network{}).Host()
	top         = &url.URL{Scheme: "http", Host: here, Path: "/"}
)

func describe(entries []Entry) string {
	var all []string
	for _, e := range entries {
		all = append(all, strings.TrimSpace(fmt.Sprint(e.Title, "=", e.Link, " ", e.Mark)))
	}
	return strings.NewReplacer("http://"+here, "", "http://"+there, "@").Replace(strings.Join(all, "; "))
}

func feedOf(text string) document {
	return document{at: top, text: inUTF8([]byte(text), "application/xml")}
}

func TestCataloguesAsPeopleWriteThem(t *testing.T) {
	for text, want := range map[string]string{
		"\ufeffThe Shelf\r\n\r\nEssays @\r\n":                                     "The Shelf: Essays=@/",
		"Shelf\rEssays @\rPoems @/p\r":                                            "Shelf: Essays=@/; Poems=@/p",
		"http://@/a\tEssays":                                                      ": Essays=@/a",
		"# Shelf\n- [Essays](http://@/), by Ada\n* Poems: <@/p>.":                 "Shelf: Essays, by Ada=@/; Poems=@/p",
		"\x1b[1mEssays\x1b[0m \x1b[01;31m\x1b[K@\x1b[m\nPoems \x1b[32m@/p\x1b[0m": ": Essays=@/; Poems=@/p",
		"Essays (new) — http://@/a.":                                              ": Essays (new)=@/a",
		"Es\x1b[2Jsays\u202e @":                                                   ": Es [2Jsays=@/",
		"Shelf\nNickname library.wick\nTypo x@\nWeb https://example.org/":         "Shelf: ",
		"<title>index.md</title><h1>The <i>Shelf</i></h1><li><a href=http://@/>Long\nessays</a> by Ada<li><a href=/own>Own</a>": "The Shelf: Long essays by Ada=@/",
		"<title>/</title><h1>/</h1><p>Essays <a href=http://@/a>http://@/a</a><br>Poems @/p\nPlays @/q<script>'@'</script>":     ": Essays=@/a; Poems=@/p; Plays=@/q",
		"<a href=http://@/a>One</a>, <a href=http://@/b>Two</a>":                                                                ": One=@/a; Two=@/b",
	} {
		p := readPage(document{at: top, html: text[0] == '<', text: []byte(strings.ReplaceAll(text, "@", there))})
		if got := p.title + ": " + describe(p.listed); got != want {
			t.Errorf("%q gives %q", text, got)
		}
	}
}

func readerOf(t *testing.T, dir string, pages map[string]string) *Reader {
	return &Reader{Dir: store.At(dir), Dial: func(_ context.Context, host string, _ uint16) (net.Conn, error) {
		near, far := net.Pipe()
		go server.ServeHTTP(t.Context(), far, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if host != here || r.UserAgent() != "" {
				t.Errorf("%s was asked by %q", host, r.UserAgent())
			}
			switch page := pages[r.URL.Path]; {
			case page == "":
				http.NotFound(w, r)
			case page == "away":
				w.WriteHeader(http.StatusServiceUnavailable)
			case strings.HasPrefix(page, "http://"):
				http.Redirect(w, r, page, http.StatusFound)
			default:
				w.Header().Set("Content-Type", cmp.Or(pages["type of "+r.URL.Path], strings.Split(http.DetectContentType([]byte(page)), ";")[0]))
				fmt.Fprint(w, page)
			}
		}))
		return near, nil
	}}
}

func TestWhatWasSeenOutlastsARestartAndAnOutage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		entry := func(name, updated string) string {
			return fmt.Sprintf(`<entry><id>%s</id><title>%[1]s</title><link href="/%[1]s"/><updated>%s</updated></entry>`, name, updated)
		}
		dir, pages := t.TempDir(), map[string]string{"/": "Review", "/.wick/feed": entry("lamps", "1") + entry("moths", "1")}
		r := readerOf(t, dir, pages)
		if got := describe(r.Look(t.Context(), here).Unread()); got != "lamps=/lamps new; moths=/moths new" || r.MarkRead(here, r.Look(t.Context(), here).Look) != nil {
			t.Errorf("at first: %s", got)
		}
		r, pages["/.wick/feed"] = readerOf(t, dir, pages), "away"
		if site := r.Look(t.Context(), here); site.Err == nil || site.Title != "Review" || r.MarkRead(here, site.Look) != nil {
			t.Errorf("while it is away: %v", site)
		}
		pages["/.wick/feed"] = entry("lamps", "1") + entry("moths", "2") + entry("Été", "1")
		site := r.Look(t.Context(), here)
		if got := describe(site.Unread()); got != "Été=/%C3%89t%C3%A9 new; moths=/moths changed" || len(site.Search(ParseQuery("“ETE”"))) != 1 {
			t.Errorf("at last: %s", got)
		}
		if stored, err := os.ReadFile(r.pathOf(here)); err != nil || strings.Contains(string(stored), "lamps") {
			t.Errorf("the disk has %s, %v", stored, err)
		}
	})
}

func TestASiteCannotHaveAnotherAsked(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := readerOf(t, t.TempDir(), map[string]string{
			"/.wick/feed": "http://" + there + "/", "/": `<html><link rel=alternate type=application/atom+xml href="http://` + there + `/">`,
		})
		if got := describe(r.Look(t.Context(), here).Entries); got != "Front page=/ new" {
			t.Errorf("got %s", got)
		}
	})
}

func FuzzDocument(f *testing.F) {
	f.Add(`<rss><item><title>a</title><link>//` + there + `/x</link></item><entry><link href="javascript:1"/></entry>`)
	f.Add(`<title>a</title><a href="http://` + there + `">b</a>`)
	f.Fuzz(func(t *testing.T, text string) {
		_, entries, _ := readFeed(feedOf(text))
		for _, html := range []bool{false, true} {
			entries = append(entries, readPage(document{at: top, html: html, text: []byte(text)}).listed...)
		}
		for _, e := range entries {
			address, err := url.Parse(e.Link)
			if err == nil {
				_, err = claim.ParseLink(address.Hostname())
			}
			if err != nil || !strings.HasPrefix(e.Link, "http") || strings.ContainsFunc(e.Title, unicode.IsControl) {
				t.Errorf("%q: %v", e, err)
			}
		}
	})
}

func TestOnlyWhatWasShownIsMarkedAsRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pages := map[string]string{"/": "one"}
		r := readerOf(t, t.TempDir(), pages)
		shown := r.Look(t.Context(), here)
		pages["/"] = "two"
		r.Refresh()
		r.Look(t.Context(), here)
		if err := r.MarkRead(here, shown.Look); err != nil || describe(r.Look(t.Context(), here).Unread()) != "Front page=/ changed" {
			t.Error("the later change does not show:", err)
		}
	})
}

func TestAFeedIsReadInTheEncodingThatItDeclares(t *testing.T) {
	_, entries, _ := readFeed(feedOf("<?xml version='1.0' encoding='ISO-8859-1'?><rss><item><title>\xc9t\xe9</title><link>/a</link></item></rss>"))
	if got := describe(entries); got != "Été=/a" {
		t.Errorf("got %q", got)
	}
}

func TestNoPostOfAnUnusualFeedIsLeftOut(t *testing.T) {
	const feed = "<?xml version='1.0' encoding='UTF-8'?><rss><item><title>B</title><link>/b</link></item><item><title>A</title><link>/a</link></item></rss>"
	wide, _ := utf.UTF16(utf.LittleEndian, utf.UseBOM).NewEncoder().String(strings.Replace(feed, "UTF-8", "UTF-16", 1))
	for text, want := range map[string]int{wide: 2, strings.Replace(feed, "B", "B\v", 1): 2, strings.Replace(feed, "/b", "/a", 1): 2, strings.Replace(feed, "A", "< A", 1): 2, strings.TrimSuffix(feed, "</item></rss>"): 1} {
		_, entries, fault := readFeed(feedOf(text))
		if len(distinct(entries)) != want || (fault == nil) != (want == 2) {
			t.Errorf("%q gives %s, %v", text, describe(entries), fault)
		}
	}
}

func TestAnEncodingsOwnControlCharactersStay(t *testing.T) {
	_, entries, _ := readFeed(feedOf("<?xml version='1.0' encoding='ISO-2022-JP'?><rss><item><title>\x1b$BF|\x1b(B</title><link>/a</link></item></rss>"))
	if got := describe(entries); got != "日=/a" {
		t.Errorf("got %q", got)
	}
}

func TestAFormsNewNonceIsNoChange(t *testing.T) {
	dir := t.TempDir()
	look := func(heading, nonce string) (*Reader, Site) {
		r := readerOf(t, dir, map[string]string{"/": "<h1>" + heading + `</h1><form><input type="hidden" name="nonce" value="` + nonce + `"></form>`})
		return r, r.Look(t.Context(), here)
	}
	r, first := look("Send a file", "1")
	if err := r.MarkRead(here, first.Look); err != nil {
		t.Fatal(err)
	}
	for heading, unread := range map[string]int{"Send a file": 0, "Closed": 1} {
		if _, site := look(heading, "2"); site.Err != nil || len(site.Unread()) != unread {
			t.Errorf("%s: %s, %v", heading, describe(site.Entries), site.Err)
		}
	}
}

func TestAnItemWithinAClosedEntryIsNoEntry(t *testing.T) {
	const feed = `<rss><item><list xmlns="urn:tei"><item>salt</item></list><title>A</title><link>/a</link></item></rss>`
	if _, entries, fault := readFeed(feedOf(feed)); describe(entries) != "A=/a" || fault != nil {
		t.Errorf("got %s, %v", describe(entries), fault)
	}
}
