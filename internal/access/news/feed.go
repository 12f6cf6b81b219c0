package news

import (
	"bytes"
	"cmp"
	"encoding/xml"
	"strings"

	"golang.org/x/net/html/charset"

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
}

// readFeed returns what comes before the first fault.
func readFeed(d document) (title string, entries []Entry) {
	decoder := xml.NewDecoder(bytes.NewReader(d.text))
	decoder.Strict, decoder.Entity, decoder.CharsetReader = false, xml.HTMLEntity, charset.NewReaderLabel
	for token, err := decoder.Token(); err == nil && len(entries) < filelist.MaxFeedEntries; token, err = decoder.Token() {
		switch start, _ := token.(xml.StartElement); {
		case start.Name.Local == "entry", start.Name.Local == "item":
			var i item
			if decoder.DecodeElement(&i, &start) == nil {
				entries = append(entries, i.entry(d))
			}
		case start.Name.Local == "title" && title == "":
			_ = decoder.DecodeElement(&title, &start) // the next token fails too
		}
	}
	return tidy(title), entries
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
