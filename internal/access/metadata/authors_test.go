package metadata

import (
	"strings"
	"testing"

	"github.com/bep/imagemeta"
)

var pen = []string{" ada  QUILL"}

func TestAPenNameCoversAFileThatHasNoOther(t *testing.T) {
	for _, file := range [][2]string{
		{"a.md", "---\ntitle: Tides\nauthor: Ada Quill\ndate: 2027-01-01\n---\nText"},
		{"a.md", "---\r\nauthor: \"Ada Quill\"\r\n---\r\n"},
		{"a.md", "---\nauthors:\n- Ada Quill\ntags:\n- sea\n---\n"},
		{"a.md", "---\nauthor:\n  name: Ada Quill\n---\n"},
		{"a.md", "---\nauthors: [Ada Quill]\ncopyright: © 2027 Ada Quill\n---\n# Tides\n"},
		{"a.md", "+++\nauthors = ['Ada Quill']\ntitle = 'Tides'\n+++\n"},
		{"a.md", "+++\n[author]\nname = \"Ada Quill\"\n[extra]\nsea = 1\n+++\n"},
		{"a.md", "% Tides\n% Ada Quill\n% 2027\n"},
		{"a.md", "Text <!-- written by Ada Quill. -->"},
		{"a.org", "#+AUTHOR: Ada Quill\n#+TITLE: Tides\n"},
		{"a.html", `<meta name="author" content="Ada Quill"><p>Text`},
		{"a.html", `<script type="application/ld+json">{"author": {"@type": "Person", "name": "Ada Quill"}, "headline": "tides"}</script>`},
		{"feed.xml", `<feed><author><name>Ada Quill</name></author><entry><title>Tides</title><author><name>Ada&#32;Quill</name></author></entry></feed>`},
		{"index.xml", `<rss><channel><managingEditor>Ada Quill</managingEditor></channel></rss>`},
		{"index.xml", `<rss><channel><webMaster>Ada Quill</webMaster></channel></rss>`},
		{"feed.xml", `<rss><itunes:owner><itunes:name>Ada Quill</itunes:name></itunes:owner></rss>`},
		{"feed", `<rss><item><dc:creator><![CDATA[Ada Quill]]></dc:creator></item></rss>`},
		{"feed.json", `{"title": "Tides", "authors": [{"name": "Ada Quill"}], "items": []}`},
		{"blog/config.toml", "title = 'Tides'\n[author]\nname = \"Ada Quill\"\n"},
		{"index.json", `{"version": "https://jsonfeed.org/version/1.1", "authors": [{"name": "Ada Quill"}]}`},
		{"config/_default/params.toml", "[author]\nname = \"Ada Quill\"\n"},
		{"_config.yaml", "author: Ada Quill\n"},
		{"hugo.json", `{"author": "Ada Quill"}`},
		{"package.json", `{"author": "Ada Quill"}`},
		{"conf.py", "author = 'Ada Quill'\n"},
		{"mkdocs.yml", "site_name: Tides\nsite_author: Ada Quill\n"},
		{"a.docx", zipped("docProps/core.xml", "<dc:creator>Ada Quill</dc:creator><cp:lastModifiedBy>Ada Quill</cp:lastModifiedBy>")},
		{"a.docx", zipped("word/document.xml", `<w:ins w:author="Ada Quill">`)},
		{"a.epub", zipped("content.opf", `<dc:creator id="c">Ada Quill</dc:creator><meta refines="#c" property="role">aut</meta><meta refines="#t" property="file-as">Tides</meta>`)},
		{"a.rtf", `{\rtf1{\info{\author Ada Quill}}}`},
		{"a.pdf", `<</Author(Ada\040Quill)/Title(Tides)>> <dc:creator><rdf:Seq><rdf:li>Ada Quill</rdf:li></rdf:Seq></dc:creator>`},
		{"a.pdf", `<</Author<FEFF0041006400610020005100750069006C006C>>>`},
		{"a.mp3", "ID3\x03\x00\x00\x00\x00\x00\x14TPE1\x00\x00\x00\x0a\x00\x00\x00Ada Quill\xff\xfb"},
		{"a.flac", "fLaC\x10\x00\x00\x00ARTIST=Ada Quill\x0b\x00\x00\x00TITLE=Tides"},
		{"a.jpg", photograph(t, imagemeta.Meta{Creator: "Ada Quill"})},
	} {
		if got := findNames(file[0], file[1]); !got.Within(pen) || got.Within(nil) || got.Within([]string{"Ada"}) || got.String() != `an author ("Ada Quill")` {
			t.Errorf("%.200q: %#v", file[1], got)
		}
	}
}

func TestAPenNameCoversNothingElse(t *testing.T) {
	const signed = "---\nauthor: Ada Quill\n---\n"
	for _, file := range [][2]string{
		{"a.md", "---\nauthor: Ada Quill (Jo Real)\n---\n"},
		{"a.md", "---\nauthor: Ada Quill # Jo Real\n---\n"},
		{"a.md", "---\nauthor: \"Ada Quill\" # jo real\n---\n"},
		{"a.md", "---\nauthor: \"Ada Quill\", \"Jo Real\"\n---\n"},
		{"a.md", "---\nauthors: [Ada Quill, Jo Real]\n---\n"},
		{"a.md", "---\nauthors:\n- Ada Quill\n\n# and\n- Jo Real\n---\n"},
		{"a.md", "---\nauthors:\n- Ada Quill" + strings.Repeat("\n", 2*valueReach) + "- Jo Real\n---\n"},
		{"a.md", "---\nauthor:\n  name: Ada Quill\n  url: jo-real.example\n---\n"},
		{"a.md", "---\nauthor: Ada Quill\ntranslator: Jo Real\n---\n"},
		{"a.md", "---\nauthor: Ada Quill\nlocation: Turku\n---\n"},
		{"a.md", "+++\nauthors = [\n\"Ada Quill\",\n\"Jo Real\"\n]\n+++\n"},
		{"a.md", "+++\nauthors = [\"Ada Quill\",\n\"Jo Real\"] # both\n+++\n"},
		{"a.md", "+++\nauthor = \"\"\"Ada Quill\nJo Real\"\"\"\n+++\n"},
		{"a.epub", zipped("content.opf", `<dc:creator id="c">Ada Quill</dc:creator><meta refines="#c" property="file-as">Real, Jo</meta>`)},
		{"a.epub", zipped("content.opf", `<opf:meta property="file-as" refines="#c">Real, Jo</opf:meta><dc:creator id="c">Ada Quill</dc:creator>`)},
		{"a.md", "% Tides\n% Ada Quill\n  Jo Real\n"},
		{"a.md", signed + "<!-- ask Joanna -->"},
		{"a.md", signed + "<!-- jo@real.example -->"},
		{"a.md", "<!-- written by Ada Quill and jo -->"},
		{"a.html", `<meta name="author" content="Ada Quill` + strings.Repeat(" ", 300) + `Jo Real">`},
		{"feed.xml", `<author><name>Ada Quill</name><email>jo@real.example</email></author>`},
		{"a.epub", zipped("content.opf", `<dc:creator opf:file-as="Real, Jo">Ada Quill</dc:creator>`)},
		{"a.docx", zipped("docProps/core.xml", "<dc:creator>Ada Quill</dc:creator><cp:lastModifiedBy>Jo Real</cp:lastModifiedBy>")},
		{"a.docx", zipped("word/document.xml", `<w:ins w:author="Ada Quill"><w:ins w:author="Jo Real">`)},
		{"a.docx", zipped("word/people.xml", `<w15:person w15:author="Ada Quill"><w15:presenceInfo w15:userId="jo"/>`)},
		{"a.pdf", `<</Author(Ada Quill)>> <</Author 7 0 R>>`},
		{"a.pdf", `<</Author(Ada Quill (Jo Real))>>`},
		{"a.pdf", `<</Author(Ada Quill)/Encrypt 9 0 R>>`},
		{"a.pdf", `<</Author(Ada Quill)>> <</Subtype/Text/T(Jo Real)>>`},
		{"a.zip", stored(signed, oldOffice[0])},
		{"a.zip", stored(signed, unopened[0]+"packed")},
		{"a.mp3", "ID3\x04\x00\x00\x00\x00\x00\x1cTPE1\x00\x00\x00\x12\x00\x00\x03Ada Quill\x00Jo Real\xff\xfb"},
	} {
		if got := findNames(file[0], file[1]); got.Within(pen) {
			t.Errorf("%.200q passes: %#v", file[1], got)
		}
	}
}

func TestTheNamesInFilesThatRealProgramsSaved(t *testing.T) {
	files := saved(t)
	for _, name := range strings.Fields("EXIF-Artist.jpg IPTC-By-line.psd XMP-Creator.png artist.m4a artist.mp3 artist.wav author.pdf book.docx book.epub comment.odt cyrillic.mp3 cyrillic.ogg") {
		if got := findNames(name, files["telling/"+name]); got.Names == "" || !got.Within([]string{"Ada Byron", "Ада Байрон"}) {
			t.Errorf("%s: %#v", name, got)
		}
	}
}
