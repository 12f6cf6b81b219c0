package metadata

import (
	"bytes"
	"compress/zlib"
	"encoding/binary"
	"errors"
	"io"
	"strings"
	"testing"

	"github.com/andybalholm/brotli"
	"github.com/bep/imagemeta"
	"github.com/klauspost/compress/zstd"
	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/charmap"
	"golang.org/x/text/encoding/japanese"
	"golang.org/x/text/encoding/korean"
	"golang.org/x/text/encoding/simplifiedchinese"
	"golang.org/x/text/encoding/traditionalchinese"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/harness/knownbug"
)

var ownLink = claim.Link{Block: claim.Address{1}, Secret: claim.Secret{2}}

func asMember(t *testing.T, names ...string) {
	own := MemberNames
	t.Cleanup(func() { MemberNames = own })
	MemberNames = func() []string { return names }
}

func hasOwnLink(name, content string) bool {
	_, sites := Examine(name, io.NewSectionReader(strings.NewReader(content), 0, int64(len(content))))
	return sites.Has(ownLink.Block)
}

func packedBy[W io.WriteCloser](packer func(io.Writer) W, content string) string {
	var out bytes.Buffer
	w := packer(&out)
	_, _ = io.WriteString(w, content)
	_ = w.Close()
	return out.String()
}

func TestWhatAPrintedPDFShowsIsFound(t *testing.T) {
	asMember(t, "Jürgen Müller", "山田太郎")
	for name, content := range filesIn(t, "testdata/printed.tar.gz", 18) {
		got := findNames("a.pdf", content)
		if got.Unread || got.OnlyNames() != strings.HasPrefix(name, "name/") || hasOwnLink("a.pdf", content) != strings.HasPrefix(name, "link/") {
			t.Errorf("%s has %#v, and the link: %t", name, got, hasOwnLink("a.pdf", content))
		} else if half := content[:len(content)/2]; find("a.pdf", half) == (Traces{}) {
			t.Errorf("half of %s is served", name)
		}
	}
}

func TestANameIsFoundAmongTeXsAccents(t *testing.T) {
	for name, drawn := range map[string]string{
		"Jiří Dvořák": "Jiˇr´ı Dvoˇr´ak", "Ivo Šír": "Ivo ˇ S´ır", "Ivo Ťok": "Ivo ˇ Tok", "Jan Kráľ": "Jan Kr´a ˇ l", "Ștefan Țara": "S , tefan T , ara", "Lê Hạnh": "Lˆe Ha . nh",
	} {
		asMember(t, name)
		s := &search{left: budget}
		if s.shown("Poems by " + drawn + " in winter."); s.Traces == (Traces{}) {
			t.Errorf("%s is not found", name)
		}
	}
}

func TestAPDFsOwnPropertiesAndAddressesAreRead(t *testing.T) {
	whole := filesIn(t, "testdata/printed.tar.gz", 18)["clean/essay-chromium.pdf"]
	start := strings.Index(whole, "/Creator (")
	line := whole[start : start+strings.IndexByte(whole[start:], '\n')]
	for property, held := range map[string]bool{"/Company (Quill)": true, "/Subject (Lamps)": false, "/Subject (file:///home/jo/a.odt)": true, "/Subject (../../home/jo/Documents/a)": true} {
		if got := findNames("a.pdf", strings.Replace(whole, line, property+strings.Repeat(" ", len(line)-len(property)), 1)); got.Unread || got.Perhaps != held {
			t.Errorf("%s gives %#v", property, got)
		}
	}
}

func TestALinkIsFoundHoweverItIsCutOrPacked(t *testing.T) {
	host := ownLink.Host()
	squeezed := func(w io.Writer) *zstd.Encoder { packer, _ := zstd.NewWriter(w); return packer }
	for name, content := range map[string]string{
		"a.txt": "Read on at\n" + host[:30] + "-\r\n" + host[30:], "a.docx": zipped("word/document.xml", "<w:t>at "+host[:9]+"</w:t><w:t>"+host[9:]+"</w:t>"),
		"a.html.br": packedBy(brotli.NewWriter, strings.Repeat("<p>Lamps", 99)+" "+host), "a.html.zst": packedBy(squeezed, strings.Repeat("<p>Lamps", 99)+" "+host),
	} {
		if !hasOwnLink(name, content) || find(name, content) != (Traces{}) {
			t.Errorf("%s has the link: %t, and %#v", name, hasOwnLink(name, content), find(name, content))
		}
	}
}

func TestTheMembersNameIsFoundInOlderEncodings(t *testing.T) {
	for _, c := range []struct {
		name string
		in   encoding.Encoding
	}{
		{"山田太郎", japanese.ShiftJIS}, {"山田太郎", japanese.EUCJP}, {"山田太郎", japanese.ISO2022JP}, {"王小明", simplifiedchinese.GBK}, {"陳大文", traditionalchinese.Big5},
		{"김철수", korean.EUCKR}, {"สมชาย ใจดี", charmap.Windows874}, {"Анна Иванова", charmap.KOI8R}, {"דוד כהן", charmap.Windows1255}, {"山田太郎", wideEncodings[0]},
	} {
		asMember(t, c.name)
		spelt, _ := c.in.NewEncoder().String(c.name)
		contents := []string{"\x00\x00\x00\x01" + spelt + "\x00\x01"}
		if c.in != wideEncodings[0] {
			contents = append(contents, "<p>By "+spelt+".")
		}
		for _, content := range contents {
			if got := findNames("a", content); got.Names != c.name {
				t.Errorf("%s in %s gives %#v", c.name, c.in, got)
			}
		}
	}
}

func TestOneWordOfANameInTheMiddleOfACommentIsFound(t *testing.T) {
	asMember(t, "Jo Realname")
	for _, file := range [][2]string{
		{"a.html", "<p>Lamps<!-- this is what Ada saw -->"}, {"a.html", "<!-- colours of realname's old site -->"}, {"a.css", "/* too dark for Jo */"},
		{"a.js", "/* Copyright 2027 Ada Quill. MIT licence. */"}, {"a.jpg", photograph(t, imagemeta.Meta{Description: "A walk with Ada"})},
		{"a.rst.txt", "Harbour\n\n.. sectionauthor:: Ada Quill\n"}, {"a.rst.txt", ".. written by Ada Quill\n"},
	} {
		if find(file[0], file[1]) == (Traces{}) {
			t.Errorf("%s with %.60q is served", file[0], file[1])
		}
	}
	asMember(t, "Max White", "Will Page")
	if got := find("a.css", "/* Whitespace */ /* Pager */ /* white on the page */"); got != (Traces{}) {
		t.Errorf("words that only begin like a name give %#v", got)
	}
}

func TestFieldsThatAGeneratorHasCopiedIntoAScriptAreFound(t *testing.T) {
	for file, want := range map[[2]string]Traces{
		{"a.md.1.js", `JSON.parse('{"title":"Tides","frontmatter":{"author":"Ada Quill","location":"Varna"},"headers":[]}')`}: {Author: true, Place: true},
		{"main.js", `/*! MIT licence */ let a={frontMatter:{location:"Varna"}}`}:                                              {Place: true},
		{"a.js", `export const a={title:"Tides",author:"Ada Quill"}`}:                                                         {Author: true},
		{"a.html", `<script>push([1,"{\"authors\":[{\"name\":\"Ada Quill\"}]}"])</script>`}:                                   {Author: true},
		{"lamps.js", `t.exports={name:"lamps",version:"8.0.0",author:"Jo Real"}`}:                                             {},
		{"b.js", `a={frontmatter:{}};b={location:"top",author:"",coauthor:"Any"};c=e.frontmatter;d={author:post.author}`}:     {},
	} {
		if got := find(file[0], file[1]); got != want {
			t.Errorf("%s has %#v", file[1], got)
		}
	}
}

func TestANameThatLooksLikeAnyWordIsFound(t *testing.T) {
	var breach error
	if find("a.html", "<p>Lamps<!-- this is what rose saw -->") == (Traces{}) {
		breach = errors.New("a page whose comment names somebody in small letters is served")
	}
	knownbug.Expect(t, "name-that-looks-like-a-word", breach)
}

func TestATagThatIsOnNoListHoldsAnyPictureSoundOrFilmBack(t *testing.T) {
	big := func(n int) string { return string(binary.BigEndian.AppendUint32(nil, uint32(n))) }
	little := func(n int) string { return string(binary.LittleEndian.AppendUint32(nil, uint32(n))) }
	element := func(id, inside string) string { return id + string([]byte{0x80 | byte(len(inside))}) + inside }
	exif := func(tag, text string) string {
		return "II*\x00" + little(8) + "\x01\x00" + tag + "\x07\x00" + little(len(text)) + little(26) + little(0) + text
	}
	xmp := func(property string) string {
		return "\xff\xd8\xff\xda<rdf:RDF><rdf:Description " + property + "</rdf:RDF>"
	}
	wide := func(text string) string { spelt, _ := wideEncodings[0].NewEncoder().String(text); return spelt }
	for _, c := range []struct {
		harmless, unknown string
		with              func(tag string) string
	}{
		{"Firmware Version 1.00", "Jean Grignon", func(text string) string { return exif("\x7c\x92", "\x01\x02\x00"+text+"\x00\x00") }},
		{"\x10\x01", "\x4a\xfe", func(tag string) string { return exif(tag, "Ada Quill\x00") }},
		{`crs:Look="Vivid">`, `mwg-rs:Name="Ada">`, xmp},
		{"><dc:subject><rdf:li>boats<", "><dc:subject><rdf:li>Ada<", xmp},
		{"><xmp:CreatorTool>Darkroom<", "><MP:PersonDisplayName>ada<", xmp},
		{"Software", "Source", func(key string) string {
			return "\x89PNG\r\n\x1a\n" + big(len(key)+4) + "tEXt" + key + "\x00ada" + big(0)
		}},
		{"NETSCAPE2.0", "PAINTBOX1.0", func(name string) string { return "GIF89a\x01\x00\x01\x00\x00\x00\x00\x21\xff\x0b" + name + "\x00;" }},
		{"TITLE", "DIRECTOR", func(key string) string {
			return element("\x1a\x45\xdf\xa3", "") + "\x18\x53\x80\x67\xff\x1f\x43\xb6\x75\xff" + element("\xa3", "\x00\x00") +
				element("\x12\x54\xc3\x67", element("\x73\x73", element("\x67\xc8", element("\x45\xa3", key))))
		}},
		{"NAME", "ANNO", func(chunk string) string { return "FORM" + big(16) + "AIFF" + chunk + big(4) + "Salt" }},
		{"title", "notes", func(key string) string {
			return "caff\x00\x01\x00\x00info" + big(0) + big(15) + big(1) + key + "\x00Salt\x00"
		}},
		{"Title", "Owner", func(key string) string {
			return "wvpk" + strings.Repeat("\x00", 128) + little(4) + little(0) + key + "\x00Salt" + "APETAGEX" + little(2000) + little(50) + strings.Repeat("\x00", 16)
		}},
		{"", "Salt", func(comment string) string {
			return "\xff\xfb\x00\x00TAG" + strings.Repeat("\x00", 94) + comment + strings.Repeat("\x00", 31-len(comment))
		}},
		{"WM/Genre", "WM/Owner", func(key string) string {
			return asfHeader + big(0) + big(0) + little(78) + little(0) + little(1) + "\x01\x02" + asfTags + big(0) + big(0) + little(48) + little(0) + "\x01\x00\x10\x00" + wide(key) + big(0)
		}},
		{"free", "xml ", func(kind string) string { return big(12) + "jP  \r\n\x87\n" + big(12) + kind + "Salt" }},
		{"soun", "meta", func(kind string) string {
			return big(8) + "ftyp" + big(44) + "moov" + big(36) + "trak" + big(28) + "mdia" + big(20) + "hdlr" + big(0) + big(0) + kind
		}},
	} {
		if harmless, unknown := findNames("", c.with(c.harmless)), findNames("", c.with(c.unknown)); harmless != (Traces{}) || unknown == (Traces{}) {
			t.Errorf("%q has %#v, and %q has %#v", c.harmless, harmless, c.unknown, unknown)
		}
	}
}

func TestAFormatThatWickDoesNotKnowIsHeldBack(t *testing.T) {
	for name, content := range map[string]string{
		"a.sib": "\x0fSIB\x00\x00\x00\x01\x00\x00\x00\x02\x00\x00" + noise(999), "a.bin": noise(99) + "\x00\x00\x00" + packedBy(zlib.NewWriter, strings.Repeat("ada", 99)),
		"a.br": noise(999), "a": "\x00\x01\x02" + unopened[0] + noise(99), "a.flv": "FLV\x01\x05" + noise(99),
	} {
		if got := find(name, content); got != (Traces{Unread: true}) {
			t.Errorf("%s has %#v", name, got)
		}
	}
}

func TestASitesAddressOutsideTheMeshCountsAsAName(t *testing.T) {
	for name, form := range map[string]string{
		"sitemap.xml": "<urlset><url><loc>https://HOST/a/</loc></url></urlset>", "robots.txt": "Sitemap: https://HOST/sitemap.xml", "CNAME": "HOST\n",
		"a.html": "<link href=https://HOST/ rel=canonical>", "b.html": `<meta property="og:url" content="//HOST/a">`, "c.html": "<!-- saved from url=(0022)http://HOST/ -->",
		"index.xml": "<rss><channel><title>Tides</title><link>http://HOST/</link>", "atom.xml": `<feed><link rel="self" href="http://HOST/atom.xml"/>`,
		"feed.json": `{"home_page_url": "https:\/\/HOST\/"}`,
	} {
		if got := findNames(name, strings.ReplaceAll(form, "HOST", "jo.example")); !got.Former || !got.Within([]string{"jo.example"}) {
			t.Errorf("%s has %#v", name, got)
		}
		for _, host := range []string{"example.org", "localhost:1313", "127.0.0.1", ownLink.Block.Host()} {
			if got := findNames(name, strings.ReplaceAll(form, "HOST", host)); got != (Traces{}) {
				t.Errorf("%s with %s has %#v", name, host, got)
			}
		}
	}
	if got := find("a.html", `<a href="https://jo.example/"><link rel=stylesheet href=//jo.example/a.css>`); got != (Traces{}) {
		t.Errorf("a link to another site gives %#v", got)
	}
}

func TestAProgramsSourceIsHeldBack(t *testing.T) {
	for name, held := range map[string]bool{"wp-config.php": true, "db.inc": true, "config.php.sample": true, "lesson.md": false} {
		if got := find(name, "<?php $password = 'lamps';"); got.Program != held || got.Within(pen) == held {
			t.Errorf("%s has %#v", name, got)
		}
	}
	if got := find("saved.php", "<p>A page that was saved from a program"); got != (Traces{}) {
		t.Errorf("a saved page has %#v", got)
	}
}
