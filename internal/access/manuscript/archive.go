package manuscript

import (
	"archive/zip"
	"cmp"
	"encoding/xml"
	"errors"
	"io"
	"iter"
	"slices"
	"strconv"
	"strings"
)

const (
	maxDepth    = 100
	maxElements = 1 << 20
)

// An archive is a document's parts. It keeps the first error, after which every part is missing.
type archive struct {
	*zip.Reader
	left     uint64 // bytes that may still be unpacked
	elements int
	err      error
}

// An element is one of XML, without its namespace, or else a text, which has no name. A nil one is empty.
type element struct {
	name, text string
	attributes []xml.Attr
	children   []*element
}

// find fails for a part that is there twice, since programs differ on which they show.
func (a *archive) find(name string) (found *zip.File) {
	for _, file := range a.File {
		if strings.EqualFold(file.Name, name) {
			if found != nil {
				a.fail(ErrDamaged)
			}
			found = file
		}
	}
	return found
}

func (a *archive) fail(err error) { a.err = cmp.Or(a.err, err) }

// part returns the top element of a part, or nil.
func (a *archive) part(name string) *element {
	file := a.find(name)
	if file == nil || a.err != nil {
		return nil
	} else if file.UncompressedSize64 > a.left { // the unpacker fails on a part that is longer than it says
		a.fail(ErrTooLarge)
		return nil
	}
	a.left -= file.UncompressedSize64
	content, err := file.Open()
	var top *element
	if err == nil {
		defer content.Close()
		top, err = a.parse(content)
	}
	if errors.Is(err, ErrTooLarge) {
		a.fail(err)
	} else if err != nil {
		a.fail(ErrDamaged)
	}
	return top
}

// parse reads to the end, where the unpacker compares its checksum.
func (a *archive) parse(content io.Reader) (*element, error) {
	open := []*element{{}}
	for decoder := xml.NewDecoder(content); ; a.elements++ {
		token, err := decoder.Token()
		if errors.Is(err, io.EOF) {
			for _, top := range open[0].children {
				if top.name != "" {
					return top, nil
				}
			}
		}
		switch {
		case err != nil:
			return nil, err
		case len(open) > maxDepth:
			return nil, ErrDamaged
		case a.elements > 2*maxElements: // each has a start and an end
			return nil, ErrTooLarge
		}
		parent := open[len(open)-1]
		switch token := token.(type) {
		case xml.StartElement:
			child := &element{name: token.Name.Local, attributes: token.Attr}
			parent.children, open = append(parent.children, child), append(open, child)
		case xml.EndElement:
			open = open[:len(open)-1]
		case xml.CharData:
			parent.children = append(parent.children, &element{text: string(token)})
		}
	}
}

func (e *element) get(attribute string) string {
	if e != nil {
		for _, a := range e.attributes {
			if a.Name.Local == attribute {
				return a.Value
			}
		}
	}
	return ""
}

// number returns otherwise for an attribute that is missing or absurd.
func (e *element) number(attribute string, otherwise int) int {
	if n, err := strconv.Atoi(e.get(attribute)); err == nil && n >= 0 && n < 1e8 {
		return n
	}
	return otherwise
}

func (e *element) inside() []*element {
	if e == nil {
		return nil
	}
	return e.children
}

// at follows a path of names.
func (e *element) at(path ...string) *element {
	if len(path) == 0 {
		return e
	}
	for _, child := range e.inside() {
		if child.name == path[0] {
			return child.at(path[1:]...)
		}
	}
	return nil
}

// mostSought bounds the children among which one is sought again and again, such as the levels of a list.
const mostSought = 100

// with returns the child of some name, or of any for "", that has a value for an attribute.
func (e *element) with(name, attribute, value string) *element {
	for _, child := range e.inside()[:min(len(e.inside()), mostSought)] {
		if (child.name == name || name == "") && child.get(attribute) == value {
			return child
		}
	}
	return nil
}

// last returns the last child of some name.
func (e *element) last(name string) *element {
	for _, child := range slices.Backward(e.inside()[max(0, len(e.inside())-mostSought):]) {
		if child.name == name {
			return child
		}
	}
	return nil
}

// all yields every element below e.
func (e *element) all() iter.Seq[*element] {
	return func(yield func(*element) bool) { e.walk(yield) }
}

func (e *element) walk(yield func(*element) bool) bool {
	for _, child := range e.inside() {
		if !yield(child) || !child.walk(yield) {
			return false
		}
	}
	return true
}

func (e *element) words() string {
	var text strings.Builder
	for inner := range e.all() {
		text.WriteString(inner.text)
	}
	return text.String()
}

// index returns the elements of one name by an attribute.
func (e *element) index(name, attribute string) map[string]*element {
	found := map[string]*element{}
	for inner := range e.all() {
		if inner.name == name {
			found[inner.get(attribute)] = inner
		}
	}
	return found
}

// has reports whether an element of one of some names lies below e.
func (e *element) has(names ...string) bool {
	for inner := range e.all() {
		if slices.Contains(names, inner.name) {
			return true
		}
	}
	return false
}
