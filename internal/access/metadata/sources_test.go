package metadata

import (
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"

	"lanternwick.org/wick/internal/harness/long"
)

func TestAnAuthorIsFoundInMarkupCodeAndData(t *testing.T) {
	for name, text := range map[string]string{
		"a.tex": "\\title{Lamps}\n\\author{Ada Quill}\n", "b.tex": "\\hypersetup{\n  pdfauthor={Ada Quill},\n}", "c.tex": "% written by Ada Quill\nLamps", "paper": `\author[a]{Ada Quill}`,
		"a.adoc": "= Lamps\nAda Quill\n\nText", "a.opml": "<opml><head><ownerName>Ada Quill</ownerName></head></opml>", "a.texi": "@title Lamps\n@author Ada Quill\n",
		"a.ms": ".TL\nLamps\n.AU\nAda Quill\n", "a.1": ".SH AUTHORS\nAda Quill.\n", "a.muse": "#author Ada Quill\n", "a.typ": `#set document(title: "Lamps", author: "Ada Quill")`,
		"a.rtf": `{\rtf1 {\pard \qc \f0 \sa180 \li0 \fi0  Ada Quill\par}}`, "a.xml": `<book><author role="a"><personname>Ada Quill</personname></author></book>`,
		"a.css": "p { color: teal } /* as Ada Quill likes it */", "b.css": "/*\nTheme: Tides\nAuthor: Ada Quill\n*/", "a.js": "// @author Ada Quill\nrun()", "a.py": "# Copyright 2027 Ada Quill\n",
		"config.json": `{"title": "Tides", "author": "Ada Quill"}`, "a.json": `{"site":{"authorName":"Ada Quill"}}`, "data/site.yaml": "owner:\n  name: Ada Quill\n",
		"a.ipynb": "{\"metadata\": {\n \"authors\": [{\"name\": \"Ada Quill\"}]\n}}", "a.toml": "[author]\nname = 'Ada Quill'\n",
		"index.xml": "<rss><copyright>Copyright © 2027, Ada Quill. All rights reserved.</copyright></rss>", "atom.xml": `<feed><rights type="html">&amp;copy; Ada Quill</rights></feed>`,
	} {
		if got := findNames(name, text); got == (Traces{}) || !got.Within(pen) {
			t.Errorf("%s with %q has %#v", name, text, got)
		}
	}
	if got := findNames("a.tex", "\\author{Ada Quill\n\\and Jo Real}"); got.Within(pen) {
		t.Errorf("a second line is missed: %#v", got)
	}
}

func TestWhatAnOrdinarySiteHasIsServed(t *testing.T) {
	for name, text := range map[string]string{
		"a.tex": "\\author{}\n% Preamble\n", "a.adoc": "= Lamps\n2027-01-01\n", "b.adoc": "= Lamps\n\nText", "a.ms": ".AU\n.PP\nText", "a.txt": "The author wrote\n/* as Ada Quill likes it */",
		"a.css": "/* Author Box */ .author { background: url(/media/a/b.png) }", "library.js": "/*! lamps v1 | (c) Ada Quill | MIT */\n// as Jo Real wrote it",
		"index.json": `[{"author": "", "location": "a/", "content": "the author: a friend"}]`,
		"index.xml":  "<rss><copyright>© 2027. This work is licensed under a Creative Commons licence.</copyright></rss>",
		"b.css":      "/* styles for the Read More link */ /* logo@2x.png is for sharp screens */", "b.js": "// toggle Dark Mode on\n// sort by: title\n// author: post.author\n// email: string",
		"feed.xml": "<rss><title>Posts on The Harbour Review</title><copyright>© The Harbour Review</copyright></rss>",
		"a.woff2":  "wOF2\x00\x01\x00\x00\x00Made by a foundry, all rights reserved", "titled.bin": "the format of lamps, version one" + noise(1000), "noise.bin": noise(3 * reach), "zeros.bin": strings.Repeat("\x00", 100),
	} {
		if got := findNames(name, text); got != (Traces{}) {
			t.Errorf("%s with %.100q has %#v", name, text, got)
		}
	}
}

func TestWordsThatWickCannotParseHoldAFileBack(t *testing.T) {
	long.Test(t)
	const phrase = "saved by ada quill at home"
	wide, _ := unicode.UTF16(unicode.LittleEndian, unicode.IgnoreBOM).NewEncoder().String(phrase)
	for name, content := range map[string]string{
		"a.db": "SQLite format 3\x00\x00\x00\x00" + phrase, "a.png": "\x89PNG\r\n\x1a\n\x00\x00\x00\x03prVtAda\x00\x00\x00\x00", "a.jpg": "\xff\xd8\xff\xeb\x00\x1c" + phrase,
		"a.lnk": "L\x00\x00\x00" + wide, "a.bin": "\x00\x00\x00" + noise(3*reach) + phrase, "a.js": strings.Repeat(" ", textReach+1),
	} {
		if got := find(name, content); got != (Traces{Unread: true}) {
			t.Errorf("%s has %#v", name, got)
		}
	}
}

func TestTheMembersOwnNameIsFoundInAnyText(t *testing.T) {
	long.Test(t)
	defer func(own func() []string) { MemberNames = own }(MemberNames)
	MemberNames = func() []string { return []string{"Jürgen Müller"} }
	wide, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(strings.Repeat("Lamps ", 20_000) + "Jürgen Müller")
	for content, want := range map[string]bool{
		"Lamps, by JUERGEN MUELLER": true, "<p>M&uuml;ller, J&uuml;rgen": true, strings.Repeat("Lamps ", reach/4) + "jurgen_muller": true, wide: true,
		zipped("word/document.xml", "<w:t>Jürgen Müller</w:t>"): true, "Jürgen met a Müller": false,
		"J\xfcrgen M\xfcller": true, "<p>Jürgen <b>Mül</b>ler": true, "<td>x</td><td>jürgen</td><td>müller</td><td>y</td>": true, `"a\nJ\u00fcrgen M\u00fcller"`: true,
		`href="J%C3%BCrgen%20Muller.pdf"`: true, `J\"urgen M{\"u}ller`: true, `{\rtf1 J\'fcrgen {\b M\u252\'fcller}\par x}`: true, `{\rtf1 J\u252?rgen M\u252 ?ller}`: true,
		"ID3\x03\x00\x00\x00\x00\x00\x20TIT2\x00\x00\x00\x10\x00\x00Jürgen Müller\x00\x00": true, "\x00\x00\x00" + noise(reach): false,
	} {
		got := findNames("a.txt", content)
		if (got != Traces{}) != want || !got.Within([]string{"Jürgen Müller"}) {
			t.Errorf("%.40q has %#v", content, got)
		}
	}
	if got := findNames("Juergen Mueller/tides.txt", "Tides"); got.Names != "Jürgen Müller" {
		t.Errorf("a file under the member's name has %#v", got)
	}
	for name, want := range map[string]bool{"Ada Quill": true, "山田太郎": true, "root": false, "Debian User": false, "": false} {
		if isFullName(name) != want {
			t.Errorf("%q is a full name: %t", name, !want)
		}
	}
}
