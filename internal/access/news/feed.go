package news

import (
	"bytes"
	"cmp"
	"encoding/xml"
	"errors"
	"io"
	"regexp"
	"slices"
	"strings"

	"golang.org/x/net/html/charset"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"lanternwick.org/wick/internal/access/filelist"
)

// An item is an entry of Atom, or an item of RSS.
type item struct {
	Title string `xml:"title"`
	Links []struct {
		Rel  string `xml:"rel,attr"`
		Href string `xml:"href,attr"`
		Text string `xml:",chardata"`
	} `xml:"link"`
	ID      string `xml:"id"`
	GUID    string `xml:"guid"`
	Updated string `xml:"updated"`
	PubDate string `xml:"pubDate"`

	Description string `xml:"description"`
}

var declaration = regexp.MustCompile(`^\s*<\?xml[^>]*\sencoding\s*=\s*["']([^"']+)`)

// readFeed returns what comes before the first fault, and that fault.
func readFeed(d document) (title string, entries []Entry, fault error) {
	text, _, _ := transform.Bytes(unicode.BOMOverride(transform.Nop), d.text) // it puts a mark for what it cannot read
	if label := declaration.FindSubmatch(d.text); label != nil {              // which a byte order mark hides
		if encoding, _ := charset.Lookup(string(label[1])); encoding != nil {
			text, _ = encoding.NewDecoder().Bytes(text) // likewise
		}
	}
	pasted := func(b byte) bool { return b < ' ' && b != '\t' && b != '\n' && b != '\r' }
	decoder := xml.NewDecoder(bytes.NewReader(slices.DeleteFunc(text, pasted)))
	decoder.Strict, decoder.Entity = false, xml.HTMLEntity
	decoder.CharsetReader = func(_ string, r io.Reader) (io.Reader, error) { return r, nil }
	var items []item
	for fault == nil && len(items) < filelist.MaxFeedEntries {
		var token xml.Token
		token, fault = decoder.Token()
		switch start, _ := token.(xml.StartElement); {
		case start.Name.Local == "entry", start.Name.Local == "item":
			var i item
			if fault = decoder.DecodeElement(&i, &start); fault == nil {
				items = append(items, i)
			}
		case start.Name.Local == "title" && title == "":
			fault = decoder.DecodeElement(&title, &start)
		}
	}
	if errors.Is(fault, io.EOF) || len(d.text) == maxFeed {
		fault = nil
	}
	return tidy(title), entriesOf(items, d), fault
}

// entriesOf tells items apart that have only one link between them.
func entriesOf(items []item, in document) (entries []Entry) {
	sharing := map[string]int{}
	for n, i := range items {
		entries = append(entries, i.entry(in))
		sharing[entries[n].id]++
	}
	for n, i := range items {
		if id := entries[n].id; sharing[id] > 1 && i.ID+i.GUID == "" {
			entries[n].id = shortHash(id + i.Title + i.PubDate + i.Description)
		}
	}
	return entries
}

// entry leads to the front page if the item's own link would leave the mesh.
func (i item) entry(in document) Entry {
	var href string
	for _, link := range i.Links {
		if link.Rel == "" || link.Rel == "alternate" {
			href = cmp.Or(href, link.Href, strings.TrimSpace(link.Text))
		}
	}
	e, inMesh := in.entryFor(cmp.Or(href, "/"))
	if !inMesh {
		e, _ = in.entryFor("/")
	}
	e.Title = cmp.Or(tidy(i.Title), "Untitled")
	e.id, e.version = shortHash(cmp.Or(i.ID, i.GUID, href, i.Title)), shortHash(i.Updated+i.PubDate)
	return e
}
