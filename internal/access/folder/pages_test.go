//go:build unix

package folder

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"reflect"
	"regexp"
	"strings"
	"testing"
)

func TestTypesStateOnlyWhatIsKnown(t *testing.T) {
	late := strings.Repeat("plain ", pieceSize)
	for _, c := range []struct{ name, text, want string }{
		{"new.txt", "Grüße", "text/plain; charset=utf-8"},
		{"old.txt", late + "Gr\xfc\xdfe", "text/plain"},
		{"wide.txt", "h\x00i\x00", "text/plain"},
		{"jis.txt", "\x1b$B$3$s\x1b(B", "text/plain"},
		{"about.txt", "<meta charset=koi8-r> é", "text/plain; charset=utf-8"},
		{"README", "Gr\xfc\xdfe", "text/plain"},
		{"new.html", "<p>é", "text/html; charset=utf-8"},
		{"gbk.html", "<META http-equiv=content-type content='text/html; charset=gbk'>\xc2\xa5", "text/html"},
		{"feed.xml", "<?xml version='1.0' encoding='iso-8859-1'?><a/>", "text/xml"},
		{"page", "<!doctype html><p>é", "text/html; charset=utf-8"},
		{"notes.draft", "<p>is a tag", "text/plain; charset=utf-8"},
		{"ESSAY.DOCX", "PK\x03\x04", "application/vnd.openxmlformats-officedocument.wordprocessingml.document"},
		{"drawing.kra", "PK\x03\x04", "application/octet-stream"},
		{"letter.rtf", `{\rtf1}`, "application/rtf"},
		{"menu.js?ver=3.7.1", "run()", "text/javascript; charset=utf-8"},
		{"Style.CSS@ver=2", "p{}", "text/css; charset=utf-8"},
		{"feed.xml?page=2.html", "<p>", "text/html; charset=utf-8"},
		{"why?.draft", "<p>", "text/plain; charset=utf-8"},
		{"empty", "", "text/plain; charset=utf-8"},
	} {
		reply := get(folderOf(t, map[string]string{c.name: c.text}), "/"+c.name)
		if got := reply.Header().Get("Content-Type"); got != c.want || reply.Body.String() != c.text {
			t.Errorf("%s went out as %q, with %d bytes", c.name, got, reply.Body.Len())
		}
	}
}

func TestLeftoversStayPrivate(t *testing.T) {
	for _, name := range []string{"~$essay.docx", "notes~", "#notes#", "essay.BAK", "Thumbs.db", "a.txt.swp", "~WRL0001.tmp", "__MACOSX/a", "drafts.bak/a"} {
		h := folderOf(t, map[string]string{name: secret})
		must(t, os.Symlink(name, filepath.Join(h.Path, "link")))
		if get(h, "/"+name).Code != http.StatusNotFound || get(h, "/link").Code != http.StatusNotFound || strings.Contains(get(h, "/").Body.String(), "href") {
			t.Errorf("%s is published", name)
		}
	}
	for _, name := range []string{"#1 hits.txt", "~ada", "backup.txt", "wick.orig.tar.gz", "old", "$5 meals.md"} {
		if get(folderOf(t, map[string]string{name: "x"}), "/"+name).Code != http.StatusOK {
			t.Errorf("%s is left out", name)
		}
	}
}

func TestAFrontPageNeverGivesWayToAList(t *testing.T) {
	for name, shown := range map[string]bool{
		"index.htm": true, "Index.html": true, "INDEX.HTM": true, "Default.htm": true, "index.md": true,
		"index.php": false, "index.html.txt": false, "index.html~": false, "index.en.html": false,
	} {
		reply := get(folderOf(t, map[string]string{name: "Welcome", "draft": ""}), "/")
		if body := reply.Body.String(); strings.Contains(body, "draft") || strings.Contains(body, "Welcome") != shown {
			t.Errorf("%q: %d %s", name, reply.Code, body)
		}
	}
	for target, want := range map[string]int{"home.html": http.StatusOK, "gone.html": http.StatusNotFound, "..": http.StatusNotFound} {
		h := folderOf(t, map[string]string{"home.html": "Welcome"})
		must(t, os.Symlink(filepath.Join(h.Path, target), filepath.Join(h.Path, "index.html")))
		if got := get(h, "/").Code; got != want {
			t.Errorf("a link to %s: %d", target, got)
		}
	}
}

func TestBothSpellingsOfAnAccent(t *testing.T) {
	h := folderOf(t, map[string]string{"e\u0301te\u0301/café": "menu"})
	for _, path := range []string{"/été/café", "/e\u0301té/cafe\u0301"} {
		if got := get(h, path).Body.String(); got != "menu" {
			t.Errorf("%+q: %q", path, got)
		}
	}
}

func TestListingIsInNaturalOrderWithSizes(t *testing.T) {
	h := folderOf(t, map[string]string{"part 10": strings.Repeat("x", 1500), "Part 2": "xx", "zoo/a": "", "école": "", "fin": ""})
	var got []string
	for _, match := range regexp.MustCompile(`">(.*)</a><td>(.*)`).FindAllStringSubmatch(get(h, "/").Body.String(), -1) {
		got = append(got, match[1]+"="+match[2])
	}
	if want := []string{"zoo/=", "école=0 B", "fin=0 B", "Part 2=2 B", "part 10=1.5 kB"}; !reflect.DeepEqual(got, want) {
		t.Errorf("got %q", got)
	}
}

func TestMarkdownIsAPageForBrowsersOnly(t *testing.T) {
	const text = "\uFEFF# Title\r\n\r\n<script>alert(1)</script>\r\n\r\nDear <name>, [run](javascript:alert(1))[^1]\n\n| a |\n| - |\n| ~~b~~ |\n\n[^1]: Note"
	h := folderOf(t, map[string]string{"a.md": text})
	reply := get(h, "/a.md", "Accept", "text/html,*/*")
	page := reply.Body.String()
	for _, want := range []string{">Title</h1>", "&lt;script&gt;alert(1)&lt;/script&gt;", "Dear &lt;name&gt;", "<td><del>b</del>", `class="footnotes"`} {
		if !strings.Contains(page, want) || strings.Contains(page, "javascript:") {
			t.Errorf("no %s in\n%s", want, page)
		}
	}
	if file := get(h, "/a.md", "If-None-Match", reply.Header().Get("ETag")); file.Body.String() != text {
		t.Errorf("a download got %d %q", file.Code, file.Body)
	}
}

func TestOneFileShowsNothingBesideIt(t *testing.T) {
	beside := folderOf(t, map[string]string{"essay.txt": "essay", "diary.txt": secret, "index.html": secret})
	h := &Handler{Path: filepath.Join(beside.Path, "essay.txt"), OneFile: true}
	for path, want := range map[string]string{"/": "essay", "/essay.txt": "essay", "/diary.txt": "Not found.\n", "/essay.txt/../index.html": "Not found.\n"} {
		if got := get(h, path).Body.String(); got != want {
			t.Errorf("%s: %q", path, got)
		}
	}
	must(t, os.Remove(h.Path))
	put(t, beside, "essay.txt/index.html", secret)
	if got := get(h, "/"); got.Code != http.StatusNotFound || h.Check() == nil {
		t.Errorf("a folder in the file's place: %d %q", got.Code, got.Body)
	}
}

func TestTheRoutersDirectoryIsNeverServed(t *testing.T) {
	h := folderOf(t, map[string]string{"router/keys": secret, "router2/poem": "poem"})
	h.Private = filepath.Join(h.Path, "router")
	inside := &Handler{Path: h.Private, Private: h.Private}
	if get(h, "/router/keys").Code != http.StatusNotFound || get(inside, "/keys").Code != http.StatusNotFound || get(h, "/router2/poem").Code != http.StatusOK {
		t.Error("the wrong files are served")
	}
}

func TestACopyOfARoutersDirectoryIsNeverServed(t *testing.T) {
	h := folderOf(t, map[string]string{
		"copy/identity.json": secret, "copy/config.toml": secret, "copy/block-keys.json": secret, "copy/browser/cookies": secret, "app/identity.json": "{}",
	})
	for _, path := range []string{"/copy/", "/copy/block-keys.json", "/copy/browser/cookies"} {
		if got := get(h, path); got.Code != http.StatusNotFound {
			t.Errorf("%s: %d %q", path, got.Code, got.Body)
		}
	}
	if get(h, "/app/identity.json").Code != http.StatusOK {
		t.Error("a site's own file is left out")
	}
}

func TestSurveyAgreesWithTheServer(t *testing.T) {
	h := site(t)
	put(t, h, "poem.txt~", secret)
	got, err := h.Survey(nil)
	must(t, err)
	for _, e := range listOf(t, h) {
		if code := get(h, "/"+e.Name).Code; code != http.StatusOK && !e.IsFolder() {
			t.Errorf("%s is listed, and gets %d", e.Name, code)
		}
	}
	want := Survey{Files: 4, Bytes: 32, FrontedBelow: true, LeftOut: map[LeftOutError][]string{
		ErrHidden: {".env", ".git/", "essays/.draft"}, ErrLeftover: {"poem.txt~"}, ErrSpecial: {"bad-pipe"}, ErrNoFrontPage: {"plain/"},
		ErrBadLink: {"bad-absolute", "bad-env", "bad-git", "bad-loop", "bad-out", "bad-up", "plain/index.html"},
	}}
	if !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v", got)
	}
}

func TestATextThatIsTooCostlyGoesOutPlain(t *testing.T) {
	table := strings.Repeat("|a", 2000) + "\n" + strings.Repeat("|-", 2000) + "\n" + strings.Repeat("x\n", 2000)
	h := folderOf(t, map[string]string{"index.md": table})
	for range 2 {
		if reply := get(h, "/", "Accept", "text/html"); reply.Body.String() != table || !strings.HasPrefix(reply.Header().Get("Content-Type"), "text/plain") {
			t.Errorf("got %d bytes of %s", reply.Body.Len(), reply.Header().Get("Content-Type"))
		}
	}
}

func TestAPageAnswersWithoutItsEndingBesideADirectoryAndWithASlash(t *testing.T) {
	h := folderOf(t, map[string]string{
		"index.html": "front", "about.html": "about", "essays.html": "essays", "essays/vol.2.html": "vol.2",
		"both.html": "page", "both/index.html": "directory", "plain/index.html": "plain", ".hidden.html": "", "odd.html/index.html": "",
	})
	h.Listed = false
	for path, want := range map[string]string{
		"/essays": "200 essays", "/essays/vol.2": "200 vol.2", "/essays/": "301 /essays", "/about/": "301 /about", "/essays/vol.2/": "301 /essays/vol.2",
		"/both": "200 page", "/both/": "200 directory", "/plain": "301 /plain/", "/missing/": "404 Not found.", "/.hidden/": "404 Not found.", "/odd/": "404 Not found.",
	} {
		reply := get(h, path)
		if got := strings.TrimSpace(fmt.Sprint(reply.Code, " ", reply.Header().Get("Location"), reply.Body)); got != want {
			t.Errorf("%s gives %s", path, got)
		}
	}
}
