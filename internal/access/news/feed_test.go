package news

import (
	"net/url"
	"runtime"
	"strings"
	"testing"
	"testing/synctest"

	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/charmap"
	"golang.org/x/text/encoding/japanese"
	"golang.org/x/text/encoding/unicode"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/harness/long"
)

const (
	extensions = ` xmlns:media="http://search.yahoo.com/mrss/" xmlns:dc="` + dublinCoreSpace + `" xmlns:atom="` + atomSpace + `"`
	atomTop    = `<feed xmlns="` + atomSpace + `"` + extensions
	rssTop     = `<rss` + extensions + `><channel>`
)

func atom(inside string) string { return atomTop + ">" + inside + "</feed>" }
func rss(inside string) string  { return rssTop + inside + "</channel></rss>" }

// seenOf returns what a follower sees of a site.
func seenOf(t *testing.T, pages map[string]string) (site Site) {
	synctest.Test(t, func(t *testing.T) { site = readerOf(t, t.TempDir(), pages).Look(t.Context(), here) })
	return site
}

func lookAtFeed(t *testing.T, feed string) Site {
	return seenOf(t, map[string]string{"/": `<html><link rel=alternate type=application/atom+xml href=/blog/feed>`, "/blog/feed": feed})
}

func TestASiteMayNameItselfByEitherFormOfItsLink(t *testing.T) {
	link := claim.BlockKey{1}.MainLink(claim.Network{})
	for followed, written := range map[string]string{link.Host(): link.ShortHost(), link.ShortHost(): link.Host()} {
		at := &url.URL{Scheme: "http", Host: followed, Path: "/"}
		front := readPage(document{at: at, html: true, text: []byte(`<link rel=alternate type=application/rss+xml href="http://` + written + `/feed">`)})
		_, entries, _ := readFeed(document{at: at, text: []byte(rss("<item><link>http://" + written + "/a</link></item>"))})
		if front.feed != at.String()+"feed" || len(entries) != 1 || entries[0].Other != "" || entries[0].Link != at.String()+"a" {
			t.Errorf("at %s, the feed is %s, with %+v", followed, front.feed, entries)
		}
	}
}

func TestATitleIsItsText(t *testing.T) {
	for _, c := range []struct {
		rss         bool
		title, want string
	}{
		{false, `<title type="html">The keeper&amp;#39;s &lt;em&gt;log&lt;/em&gt;</title>`, "The keeper's log"},
		{false, `<title type="html"><![CDATA[Salt &amp; <b>ro</b>pe<br>again<style>b{}</style>]]></title>`, "Salt & rope again"},
		{false, `<title type="xhtml"><div xmlns="http://www.w3.org/1999/xhtml">Salt <em>roads</em> &lt;b&gt;</div></title>`, "Salt roads <b>"},
		{false, `<title>The &lt;em&gt;&lt;/em&gt; tag &amp;amp; I</title>`, "The <em></em> tag &amp; I"},
		{false, `<media:title>IMG_1.jpg</media:title><title>Fog</title><media:title>IMG_2.jpg</media:title>`, "Fog"},
		{false, `<author><title>Dr</title></author><title>Fog</title>`, "Fog"},
		{true, `<title>Fog</title><media:title>IMG_2.jpg</media:title>`, "Fog"},
		{true, `<image><title>Logo</title></image><title>Fog</title>`, "Fog"},
		{true, `<title><![CDATA[Ada&#8217;s <i>log</i>]]></title>`, "Ada’s log"},
		{true, `<title>On &lt;table>&lt;/table></title>`, "On <table></table>"},
		{true, `<title>Ada&amp;#8217;s R&amp;copy &lt;draft&gt;</title>`, "Ada’s R&copy <draft>"},
	} {
		feed := atom(c.title + "<entry>" + c.title + "</entry>")
		if c.rss {
			feed = rss(c.title + "<item>" + c.title + "</item>")
		}
		if site := lookAtFeed(t, feed); site.Title != c.want || describe(site.Entries) != c.want+"=/ new" {
			t.Errorf("%s gives %q and %s", c.title, site.Title, describe(site.Entries))
		}
	}
}

func TestEachEntryLeadsToItsOwnPage(t *testing.T) {
	for feed, want := range map[string]string{
		atomTop + ` xml:base="/essays/"><entry><title>A</title><link href="a"/></entry><entry xml:base="old/"><title>B</title><link xml:base="2/" href="b"/></entry>` +
			`<entry><title>C</title><link href="c"/></entry></feed>`: "A=/essays/a; B=/essays/old/2/b; C=/essays/c",
		atom(`<entry><title>A</title><link href=" a "/></entry>`):                                                                              "A=/blog/a",
		atom(`<entry><id>1</id><title>A</title><link href="/a"/></entry><entry><id>1</id><title>B</title><link href="/b"/></entry>`):           "A=/a; B=/b",
		atom(`<entry><id>1</id><title>Revised</title><link href="/a"/></entry><entry><id>1</id><title>Draft</title><link href="/a"/></entry>`): "Revised=/a",
		atom(`<entry><title>A</title><link rel="edit" href="/e"/><link type="application/pdf" href="/a.pdf"/><link href="/a"/></entry>`):       "A=/a",
		atom(`<entry><title>A</title><link type="application/pdf" href="/a.pdf"/></entry>`):                                                    "A=/a.pdf",
		atom(`<entry><id>1</id><media:id>x</media:id><title>A</title></entry><entry><id>2</id><media:id>x</media:id><title>B</title></entry>`): "A=/; B=/",
		atom(`<entry xml:base="http://example.org/"><title>A</title><link href="a"/></entry>`):                                                 "A=/",
		atom(`<entry xml:base="http://library.wick/"><title>A</title><link href="a"/></entry>`):                                                "A=/",
		rss(`<atom:link href="/feed"><item><title>A</title><guid>1</guid></item><item><title>B</title><guid>1</guid></item>`):                  "A=/; B=/",
		rss(`<item><title>A</title><media:link>/cover</media:link><link>/a</link></item>`):                                                     "A=/a",
		rss(`<item><title>A</title><guid>/a</guid></item><item><title>B</title><guid isPermaLink="false">/b</guid></item>`):                    "A=/a; B=/",
		rss(`<item><dc:title>A</dc:title><atom:link href="/a"/></item><item><description>&lt;p>A note&lt;/p></description></item>`):            "A=/a; A note=/",
		`<r:RDF xmlns:r="rdf" xmlns="http://purl.org/rss/1.0/"><channel><title>T</title><items><r:Seq/></items></channel>` +
			`<image><title>Logo</title></image><item r:about="/a"><title>A</title></item></r:RDF>`: "A=/a",
	} {
		if got := strings.ReplaceAll(describe(lookAtFeed(t, feed).Entries), " new", ""); got != want {
			t.Errorf("%s gives %s", feed, got)
		}
	}
}

func TestTheFeedIsFoundWhereTheFrontPageSays(t *testing.T) {
	front := `<html><base href="/blog/"><link rel=alternate type="text/xml+oembed+xml" href=/x><link rel="Alternate feed" type="application/RSS+xml; charset=utf-8" href=" feed ">`
	if got := describe(seenOf(t, map[string]string{"/": front, "/blog/feed": rss(`<item><title>A</title><link>a</link></item>`)}).Entries); got != "A=/blog/a new" {
		t.Error(got)
	}
}

func TestEveryDocumentIsReadInItsOwnEncoding(t *testing.T) {
	long.Test(t)
	wide, padding := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM), "<!--"+strings.Repeat(" ", 2000)+"-->"
	for _, c := range []struct {
		in                      encoding.Encoding
		path, kind, text, title string
	}{
		{charmap.Windows1251, "/", "text/html", `<meta charset="windows-1251"><title>@</title>`, "Гавань"},
		{charmap.KOI8R, "/", "text/html; charset=koi8-r", `<title>@</title>`, "Гавань"},
		{japanese.ShiftJIS, "/", "text/html", `<meta http-equiv="Content-Type" content="text/html; charset=Shift_JIS"><title>@</title>`, "港"},
		{charmap.Windows1252, "/", "text/html", `<title>@</title>`, "Café"},
		{unicode.UTF8, "/", "text/html", padding + `<title>@</title>`, "Гавань"},
		{unicode.UTF8, "/", "text/html", padding + `<title>@</title> <!--` + strings.Repeat("я", maxPage/2), "Гавань"},
		{wide, "/", "text/html", `<title>@</title>`, "Гавань"},
		{wide, "/catalogue.txt", "text/plain", "@\r\n", "Гавань"},
		{charmap.Windows1252, "/catalogue.txt", "text/plain", "@\r\n", "Café"},
		{charmap.KOI8R, "/feed", "text/xml; charset=koi8-r", rss("<title>@</title><item/>"), "Гавань"},
		{charmap.KOI8R, "/feed", "text/xml; charset=utf-8", `<?xml version="1.0" encoding="KOI8-R"?>` + rss("<title>@</title><item/>"), "Гавань"},
		{unicode.UTF8, "/feed", "text/xml", `<?xml version="1.0" encoding="UTF-16"?>` + padding + rss("<title>@</title><item/>"), "Гавань"},
		{unicode.UTF8, "/feed", "text/xml", `<?xml version="1.0"?>` + padding + rss("<title>@</title><item/>"), "Гавань"},
	} {
		pages := map[string]string{"/": `<html><link rel=alternate type=application/rss+xml href=/feed>`, "/.wick/feed": atom(`<entry><link href="/catalogue.txt"/></entry>`)}
		pages[c.path], _ = c.in.NewEncoder().String(strings.Replace(c.text, "@", c.title, 1))
		pages["type of "+c.path] = c.kind
		if got := seenOf(t, pages).Title; got != c.title {
			t.Errorf("%.80s as %s is called %q", c.text, c.kind, got)
		}
	}
}

func TestAFeedThatIsNotQuiteXMLLosesNoEntry(t *testing.T) {
	for first, want := range map[string]string{
		`<item><title>A&#11;B&#x0;&#xFFFE;&#233;</title><link>/a</link></item>`:                                                   "A B é=/a",
		"<item><title>A\uffff</title><link>/a</link></item>":                                                                      "A=/a",
		`<item><title><![CDATA[A <!-- & ]]></title><!-- a -- b --><?pi <?><link>/a</link></item>`:                                 "A <!-- &=/a",
		`<item><title>1 < 2, x<y, I <3 ]]> R&D</title><link>/a?b&copy=1</link></item>`:                                            "1 < 2, x<y, I <3 ]]> R&D=/a?b&copy=1",
		`<item><title>A</title><description>a</p><br>b<img src=x></br></description><link>/a</link></item>`:                       "A=/a",
		`<item><title>A</title><description>` + strings.Repeat("<br>", 2000) + `</description><link>/a</link></item>`:             "A=/a",
		`<item><title>A</title><description><img src="` + strings.Repeat("x", maxTag) + `"/></description><link>/a</link></item>`: "A=/a",
		`<item><title>A</title><link>/a</link>`:                                                                                   "A=/a",
		`<item><title>A</title><guid isPermaLink="true">a</guid></item>`:                                                          "A=/blog/a",
		`<item><title>A</title><guid ispermalink="False">/a</guid></item>`:                                                        "A=/",
		`<item><title>A</title><guid>17</guid><enclosure url="/a.mp3"/></item>`:                                                   "A=/a.mp3",
		`<item><title>A</title><atom:id>http://` + here + `/a</atom:id></item>`:                                                   "A=/a",
		`<item><title>A</title><atom:link rel="http://www.iana.org/assignments/relation/alternate" href="/a"/></item>`:            "A=/a",
		"<item><title>A</title><link>/100%/a\\\nb%20c</link></item>":                                                              "A=/100%25/a/b%20c",
	} {
		feed := `<?xml version="1.1"?><!DOCTYPE rss [<!ENTITY a "b">]>` + rss(first+`<item><title>Z</title><link>/z</link></item>`)
		if got := strings.ReplaceAll(describe(lookAtFeed(t, feed).Entries), " new", ""); got != want+"; Z=/z" {
			t.Errorf("%.200s gives %s", first, got)
		}
	}
}

func TestAFeedTakesMemoryInProportionToItsLength(t *testing.T) {
	long.Test(t)
	const length = 2 << 20
	for start, part := range map[string]string{
		"<item>": "<link/>", "<item><title>": "<a>", "<item><a": " b", `<a xml:base="/` + strings.Repeat("a/", 4000) + `">`: `<a base="x"/>`,
	} {
		d := feedOf(rss(start + strings.Repeat(part, length/len(part)) + "></item>"))
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		_, _, _ = readFeed(d)
		runtime.ReadMemStats(&after)
		if taken := (after.TotalAlloc - before.TotalAlloc) / length; taken > 64 {
			t.Errorf("many of %q take %d bytes for each of their own", part, taken)
		}
	}
}

func TestAFrontPageThatOnlyForwardsIsFollowed(t *testing.T) {
	const refresh = `<html><title>Old</title><meta http-equiv=Refresh content=`
	for front, want := range map[string]string{
		refresh + `"0; url=/en/">`:                      "Harbour",
		refresh + `"3,URL = 'en/'">`:                    "Harbour",
		refresh + `"0.5 http://` + here + `/step">`:     "Harbour",
		refresh + `"0;url=/missing">`:                   "Old",
		refresh + `"0;url=/">`:                          "Old",
		refresh + `"600; url=/en/">`:                    "Old",
		refresh + `"5">`:                                "Old",
		refresh + `"0; url=http://` + there + `/en/">`:  "Old",
		refresh + `"0; url=http://library.wick/en/">`:   "Old",
		"<html><noscript>" + refresh + `"1; url=/en/">`: "Old",
		"<html><noscript>" + refresh + `"1; url=/en/"></noscript><script>location.replace("en/" + location.hash)</script>`: "Harbour",
	} {
		site := seenOf(t, map[string]string{
			"/": front, "/step": refresh + `"0;en/">`, "/en/": `<html><title>Harbour</title><link rel=alternate type=application/rss+xml href=feed>`,
			"/en/feed": rss(`<item><title>A</title><link>a</link></item>`),
		})
		if site.Title != want || (describe(site.Entries) == "A=/en/a new") != (want == "Harbour") {
			t.Errorf("%s gives %q and %s", front, site.Title, describe(site.Entries))
		}
	}
}

func TestOnlyLargeFeedsWaitForEachOther(t *testing.T) {
	long.Test(t)
	synctest.Test(t, func(t *testing.T) {
		const item = `<item><title>A</title><link>/a</link></item>`
		pages := map[string]string{"/.wick/feed": rss(item)}
		r := readerOf(t, t.TempDir(), pages)
		r.largeLooks().TryAcquire(mostLarge)
		if site := r.ask(t.Context(), here); len(site.Entries) != 1 {
			t.Errorf("a small feed gives %+v", site)
		}
		pages["/.wick/feed"], pages["type of /.wick/feed"] = rss(strings.Repeat(" ", maxPage)+item), "text/xml"
		if site := r.ask(t.Context(), here); site.Err == nil {
			t.Error("a large feed is read beside as many others as may be")
		}
		r.largeLooks().Release(1)
		for range 2 {
			if site := r.ask(t.Context(), here); len(site.Entries) != 1 {
				t.Errorf("in its turn, a large feed gives %+v", site)
			}
		}
	})
}
