// Package pdftext finds the words of a PDF, in all its pages, forms and saved versions. It does not lay them out.
// pdfcpu parses the file and unpacks its streams. See journal/names-in-files.md.
package pdftext

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"

	"github.com/pdfcpu/pdfcpu/pkg/pdfcpu"
	"github.com/pdfcpu/pdfcpu/pkg/pdfcpu/model"
	"github.com/pdfcpu/pdfcpu/pkg/pdfcpu/types"
)

// No limit is a time, so a file has the same verdict on a slow machine as on a fast one.
const (
	// Largest is the size of the largest file that is read. The parser keeps all of it in memory.
	Largest = 128 << 20
	// mostWork bounds the bytes that are parsed, unpacked and mapped for all versions of a file together.
	mostWork = 4 * Largest
	// largestStream bounds one unpacked stream of text, objects or characters.
	largestStream = 16 << 20
	// mostInObjects bounds the bytes of objects, both packed and plain, which stay in memory and take many times their size there.
	mostInObjects = 16 << 20
	mostObjects   = 500_000
	// mostSteps bounds the parser, which takes two for each value and one for each key. A step may leave about 70 bytes in memory.
	mostSteps = 2_000_000
	// objectWork is what looking at an object counts for.
	objectWork = 16
	deepest    = 64
)

// Errors of Read.
var (
	ErrTooLarge = errors.New("the PDF is too large to be read")
	ErrNoWords  = errors.New("a font of the PDF does not say which letters its shapes are")
)

// A Reader takes what a PDF has.
type Reader struct {
	// Page takes the text of one page or form. A space stands wherever the pen has moved, which may be within a word.
	Page func(text string)
	// Text takes each text that an object has under a key. A property is one that describes the whole document.
	Text func(key, text string, isProperty bool)
}

// Read goes through the versions that end at each of some offsets, of which the last is the file's size.
// An editor that saves by appending leaves the earlier ones in the file. It gives all that it can, also if it returns an error.
func (r Reader) Read(file io.ReaderAt, ends []int64) error {
	d := &document{Reader: r, left: mostWork, drawn: map[int64]bool{}}
	if size := slices.Max(ends); size > Largest || size > mostInObjects && outsideStreams(io.NewSectionReader(file, 0, size)) > mostInObjects {
		return ErrTooLarge
	}
	for _, end := range slices.Backward(ends) {
		if d.readVersion(io.NewSectionReader(file, 0, end)); d.err != nil {
			break
		}
	}
	return d.err
}

// outsideStreams counts the bytes that the parser will make objects of.
func outsideStreams(file io.Reader) (count int) {
	inStream := false
	for lines := bufio.NewReader(file); ; {
		line, err := lines.ReadSlice('\n')
		if !inStream {
			count += len(line)
		}
		if at := bytes.LastIndex(line, []byte("stream")); at >= 0 {
			inStream = !bytes.HasSuffix(line[:at], []byte("end"))
		}
		if err != nil && !errors.Is(err, bufio.ErrBufferFull) {
			return count
		}
	}
}

// steps is a context that ends when it has been asked too often. The parser asks it at each value, and has no other limit on their number.
type steps struct {
	context.Context
	left int
}

func (s *steps) Err() error {
	if s.left == 0 {
		return ErrTooLarge
	}
	s.left--
	return nil
}

type document struct {
	Reader
	steps *steps
	table *model.XRefTable
	fonts map[types.Integer]*font // by the numbers of their objects
	drawn map[int64]bool          // by the offsets of the streams, which versions share
	left  int
	err   error
}

func (d *document) fail(err error) {
	if d.err == nil {
		d.err = err
	}
}

// spend reports whether there is still room for some work.
func (d *document) spend(work int) bool {
	if d.left -= min(work, d.left); d.left == 0 {
		d.fail(ErrTooLarge)
	}
	return d.left > 0
}

func (d *document) readVersion(file *io.SectionReader) {
	defer func() {
		if cause := recover(); cause != nil { // the parser is a stranger's, and one file must not stop the router
			d.fail(fmt.Errorf("the PDF is damaged: %v", cause))
		}
	}()
	if !d.spend(int(file.Size())) {
		return
	}
	settings := model.NewStatelessConfiguration()
	settings.Offline = true
	limits := &settings.Limits
	limits.MaxObjectBytes, limits.MaxStreamBytes, limits.MaxDecodeBytes = largestStream/4, file.Size(), largestStream
	limits.MaxObjectCount, limits.MaxXRefEntries, limits.MaxObjectStreamCount, limits.MaxRecursionDepth = mostObjects, mostObjects, mostObjects, deepest
	d.steps = &steps{context.Background(), mostSteps}
	parsed, err := pdfcpu.Read(d.steps, file, settings)
	if err = cmp.Or(d.steps.Err(), err); err != nil { // the parser passes over some errors
		d.fail(err)
		return
	}
	d.table, d.fonts = parsed.XRefTable, map[types.Integer]*font{}
	numbers := slices.Sorted(maps.Keys(d.table.Table))
	if !d.fitsPackedObjects(numbers) {
		return
	}
	var unclaimed []types.StreamDict
	for _, number := range numbers {
		object := d.resolve(*types.NewIndirectRef(number, 0))
		d.texts("", object, d.table.Info != nil && d.table.Info.ObjectNumber.Value() == number)
		switch object := object.(type) {
		case types.Dict:
			if object["Contents"] != nil && d.name(object["Subtype"]) == "" {
				d.page(object)
			}
		case types.StreamDict:
			if d.name(object.Dict["Subtype"]) == "Form" || object.Dict["BBox"] != nil {
				unclaimed = append(unclaimed, object)
			}
		}
	}
	// A form that no page draws is the look of a comment or a field, or is left over.
	catalog, _ := d.table.Catalog() // without one there are no fonts, which draw notices
	for _, form := range unclaimed {
		d.draw([]types.StreamDict{form}, d.dict(d.dict(catalog["AcroForm"])["DR"]), nil, 0)
	}
}

// fitsPackedObjects parses the packed objects, which the table would otherwise do later and without a limit.
func (d *document) fitsPackedObjects(numbers []int) bool {
	total := 0
	for _, number := range numbers {
		if packed, ok := d.table.Table[number].Object.(types.ObjectStreamDict); ok {
			if total += len(d.unpack(packed.StreamDict)); total > mostInObjects {
				d.fail(ErrTooLarge)
			}
		}
		if d.err != nil {
			return false
		}
	}
	for _, number := range numbers {
		entry := d.table.Table[number]
		if packed, ok := entry.Object.(types.LazyObjectStreamObject); ok {
			object, err := packed.DecodedObject(d.steps)
			if d.fail(err); err != nil {
				return false
			}
			entry.Object = object
		}
	}
	return true
}

// texts gives the texts of one object, and follows a reference only from a property.
func (d *document) texts(key string, object types.Object, isProperty bool) {
	if !d.spend(objectWork) {
		return
	}
	switch object := object.(type) {
	case types.StreamDict:
		d.texts(key, object.Dict, false)
	case types.Dict:
		isSignature := d.name(object["Type"]) == "Sig" || object["ByteRange"] != nil
		for _, key := range slices.Sorted(maps.Keys(object)) {
			value := object[key]
			if isSignature && key == "Contents" {
				d.Text("Signer", "a certificate", true)
			} else if _, isReference := value.(types.IndirectRef); isReference && isProperty {
				d.Text(key, textOf(d.resolve(value)), true)
			} else {
				d.texts(key, value, isProperty)
			}
		}
	case types.Array:
		for _, value := range object {
			d.texts(key, value, isProperty)
		}
	case types.StringLiteral, types.HexLiteral:
		d.Text(key, textOf(object), isProperty)
	}
}

func (d *document) page(page types.Dict) {
	var resources types.Dict
	for node, depth := page, 0; node != nil && resources == nil && depth < deepest; node, depth = d.dict(node["Parent"]), depth+1 {
		resources = d.dict(node["Resources"])
	}
	contents := d.resolve(page["Contents"])
	parts, several := contents.(types.Array)
	if !several {
		parts = types.Array{contents}
	}
	var streams []types.StreamDict
	for _, part := range parts {
		if stream, ok := d.resolve(part).(types.StreamDict); ok {
			streams = append(streams, stream)
		}
	}
	d.draw(streams, resources, nil, 0)
}

func (d *document) resolve(object types.Object) types.Object {
	if !d.spend(objectWork) {
		return nil
	}
	object, err := d.table.Dereference(object)
	d.fail(err)
	return object
}

func (d *document) dict(object types.Object) types.Dict {
	dict, _ := d.resolve(object).(types.Dict)
	return dict
}

func (d *document) name(object types.Object) string {
	name, _ := d.resolve(object).(types.Name)
	return string(name)
}

// unpack takes a copy of the stream, so that the table keeps nothing unpacked.
func (d *document) unpack(stream types.StreamDict) []byte {
	if len(stream.Raw) == 0 || !d.spend(len(stream.Raw)) {
		return nil
	} else if err := stream.DecodeWithLimit(largestStream); err != nil {
		d.fail(err)
		d.spend(largestStream)
		return nil
	} else if !d.spend(len(stream.Content)) {
		return nil
	}
	return stream.Content
}

func textOf(object types.Object) string {
	text, err := types.StringOrHexLiteral(object)
	if err != nil || text == nil {
		return ""
	}
	return *text
}
