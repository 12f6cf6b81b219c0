package news

import (
	"cmp"
	"encoding/xml"
	"errors"
	"io"
	"net/url"
	"slices"
	"strings"

	"lanternwick.org/wick/internal/access/filelist"
)

// An item is an entry of Atom, or an item of RSS. Extensions use the same names, so each field collects those of all namespaces.
type item struct {
	XMLName xml.Name
	Base    string `xml:"base,attr"`
	About   string `xml:"about,attr"`
	Title   fields `xml:"title"`
	Links   fields `xml:"link"`
	ID      fields `xml:"id"`
	GUID    fields `xml:"guid"`
	Updated fields `xml:"updated"`
	PubDate fields `xml:"pubDate"`

	Description fields `xml:"description"`
	Enclosure   fields `xml:"enclosure"`

	at *url.URL // the base of its links
}

// A parent is an element that is open, with the base of the links in it.
type parent struct {
	xml.Name
	at *url.URL
}

// mostBases bounds how often an xml:base counts outside the items, since each costs the length of its result.
const mostBases = 100

func isItem(name xml.Name) bool { return name.Local == "entry" || name.Local == "item" }

// readFeed returns what comes before the first fault, and that fault.
func readFeed(d document) (title string, entries []Entry, fault error) {
	decoder, bases := newDecoder(d.text), 0
	var items []item
	for open := []parent{{at: d.at}}; fault == nil && len(items) < filelist.MaxFeedEntries; {
		var token xml.Token
		token, fault = decoder.Token()
		start, opens := token.(xml.StartElement)
		switch name, inside := start.Name, open[len(open)-1]; {
		case !opens:
			if _, closes := token.(xml.EndElement); closes {
				open = open[:max(len(open)-1, 1)]
			}
		case isItem(name):
			var i item
			if fault = decoder.DecodeElement(&i, &start); fault == nil {
				i.at = rebase(inside.at, i.Base)
				items = append(items, i)
			}
		case name == xml.Name{Space: inside.Space, Local: "title"} && title == "" && (inside.Local == "feed" || inside.Local == "channel"):
			var f field
			fault = decoder.DecodeElement(&f, &start)
			title = f.words(inside.Local == "channel")
		case attributeOf(start, "base") != "" && bases < mostBases:
			open, bases = append(open, parent{name, rebase(inside.at, attributeOf(start, "base"))}), bases+1
		default:
			open = append(open, parent{name, inside.at})
		}
	}
	if errors.Is(fault, io.EOF) || d.cut {
		fault = nil
	}
	return title, entriesOf(items, d), fault
}

// rebase applies an xml:base.
func rebase(at *url.URL, base string) *url.URL {
	if base == "" {
		return at
	}
	if moved, err := at.Parse(strings.TrimSpace(base)); err == nil && len(moved.String()) <= maxLink {
		return moved
	}
	return at
}

// entriesOf keeps apart the items that share an id. Those with a declared id and one address are versions of one entry.
func entriesOf(items []item, in document) (entries []Entry) {
	sharing := map[string]int{}
	for n, i := range items {
		entries = append(entries, i.entry(in))
		sharing[entries[n].id]++
	}
	for n, i := range items {
		if e := &entries[n]; sharing[e.id] > 1 && i.id() != "" {
			e.id = shortHash(e.id + e.Link + cmp.Or(i.link().target(), e.Title))
		} else if sharing[e.id] > 1 {
			e.id = shortHash(e.id + i.own(i.Title).text + i.own(i.PubDate).text + i.own(i.Description).text)
		}
	}
	return entries
}

// own returns the first field that is in the item's namespace.
func (i item) own(fields []field) field {
	return firstOf(fields, func(f field) bool { return f.space == i.XMLName.Space })
}

// borrowed is own, or else the first field from Atom or Dublin Core, with which RSS fills its gaps.
func (i item) borrowed(fields []field) field {
	if own := i.own(fields); strings.TrimSpace(own.text) != "" {
		return own
	}
	return firstOf(fields, func(f field) bool { return f.space == atomSpace || f.space == dublinCoreSpace })
}

func (i item) id() string { return cmp.Or(i.borrowed(i.ID).text, i.own(i.GUID).text) }

// link returns the field that has the item's address.
func (i item) link() field {
	links := slices.DeleteFunc(slices.Clone(i.Links), func(f field) bool { return f.target() == "" || !f.isAlternate() })
	links = append(slices.DeleteFunc(slices.Clone(links), func(f field) bool { return f.kind != "" && !strings.Contains(f.kind, "html") }), links...)
	enclosed := firstOf(slices.Concat(i.Enclosure, i.Links), func(f field) bool { return f.url != "" || f.rel == "enclosure" })
	enclosed.href = cmp.Or(enclosed.href, enclosed.url)
	page := cmp.Or(i.own(links), firstOf(links, func(f field) bool { return f.space == atomSpace }), asAddress(i.own(i.GUID)), field{href: i.About})
	return cmp.Or(page, enclosed, asAddress(i.borrowed(i.ID)))
}

// asAddress returns an identifier if it says that it is an address, or is silent on that and looks like one.
func asAddress(id field) field {
	said, text := strings.ToLower(strings.TrimSpace(id.permalink)), id.target()
	looksLikeOne := strings.Contains(text, "://") || strings.HasPrefix(text, "/") || strings.HasSuffix(text, ".html")
	if said == "true" || said == "" && looksLikeOne {
		return id
	}
	return field{}
}

// entry leads to the front page if the item's own link would leave the mesh.
func (i item) entry(in document) Entry {
	link := i.link()
	e, inMesh := in.entryAt(rebase(i.at, link.base), link.target())
	if !inMesh || link.target() == "" {
		e, _ = in.entryFor("/")
	}
	title, description := i.borrowed(i.Title), i.own(i.Description)
	description.kind = "html"
	if e.Title = title.words(i.XMLName.Local == "item" && title.space != atomSpace); e.Title == "" {
		e.Title = cmp.Or(description.words(true), "Untitled")
	}
	e.id, e.version = shortHash(cmp.Or(i.id(), link.target(), title.text)), shortHash(i.borrowed(i.Updated).text+i.own(i.PubDate).text)
	return e
}

func firstOf(fields []field, wanted func(field) bool) field {
	if at := slices.IndexFunc(fields, wanted); at >= 0 {
		return fields[at]
	}
	return field{}
}
