package metadata

import (
	"bytes"
	"encoding/binary"
	"io"
	"math/bits"
	"slices"
	"strings"
)

// The rarer kinds of sound, film and picture are walked by the rule of tags.go: a tag that is on no list leaves the file unread.

// namedTags are the keys, beside vorbisKeys, that describe the work or its coding in the formats whose tags have names in words.
var namedTags = strings.Fields(`duration bps number_of_frames number_of_bytes _statistics_writing_app _statistics_writing_date_utc _statistics_tags
	handler_name vendor_id major_brand minor_version compatible_brands creation_time date_released date_recorded part_number total_parts track alpha_mode
	mp3gain_minmax mp3gain_album_minmax mp3gain_undo wm/encodingsettings wm/albumtitle wm/year wm/tracknumber wm/genre wmfsdkversion wmfsdkneeded isvbr`)

func (s *search) namedTag(key string) {
	key = strings.TrimSuffix(strings.ToLower(key), "-eng")
	s.Unread = s.Unread || !slices.Contains(vorbisKeys, key) && !slices.Contains(namedTags, key)
}

// matroska walks the elements of Matroska or WebM that lead to tags and attached files. It passes over sound and pictures.
func (s *search) matroska(elements *io.SectionReader, depth int) {
	const (
		segment, cluster, tags, tag, simpleTag, tagName       = 0x18538067, 0x1f43b675, 0x1254c367, 0x7373, 0x67c8, 0x45a3
		attachments, attached, fileData                       = 0x1941a469, 0x61a7, 0x465c
		tracks, track, trackName, chapters, edition, chapter  = 0x1654ae6b, 0xae, 0x536e, 0x1043a770, 0x45b9, 0xb6
		chapterDisplay, chapterName, deepest, longestElements = 0x80, 0x85, 8, 12
	)
	for at := int64(0); at < elements.Size() && !s.spent(); s.left -= 2 * longestElements {
		header := readAt(elements, at, longestElements)
		id, idSize := ebmlNumber(header)
		size, sizeSize := ebmlNumber(header[idSize:])
		if idSize == 0 || sizeSize == 0 || depth > deepest {
			s.Unread = s.Unread || depth > 1
			return
		}
		at, size = at+int64(idSize+sizeSize), size&^(1<<(7*sizeSize))
		isStreamed := size == 1<<(7*sizeSize)-1 // its length was not known, and its parts follow as if they were its neighbours
		if isStreamed && (id == segment || id == cluster) {
			continue
		}
		inside := io.NewSectionReader(elements, at, max(0, min(size, elements.Size()-at)))
		switch id {
		case segment, tags, tag, simpleTag, attachments, attached, tracks, track, chapters, edition, chapter, chapterDisplay:
			s.matroska(inside, depth+1)
		case tagName:
			s.namedTag(string(readAt(inside, 0, MaxName)))
		case trackName, chapterName:
			s.comment(readAt(inside, 0, valueReach))
		case fileData:
			s.inner("", inside)
		}
		at += size
	}
}

// ebmlNumber returns a number with the bit that marks its length, and that length. It is 0 if there is no number.
func ebmlNumber(data []byte) (number int64, size int) {
	if len(data) == 0 || data[0] == 0 || bits.LeadingZeros8(data[0]) >= len(data) {
		return 0, 0
	}
	size = bits.LeadingZeros8(data[0]) + 1
	for _, b := range data[:size] {
		number = number<<8 | int64(b)
	}
	return number, size
}

func (s *search) aiffChunks(content *io.SectionReader) {
	const headerSize = 8
	for at := int64(12); !s.Unread && !s.spent(); s.left -= headSize {
		header := readAt(content, at, headerSize)
		if len(header) < headerSize {
			return
		}
		size := int64(binary.BigEndian.Uint32(header[4:]))
		if has(header, 0, "ID3 ") {
			s.id3Tags(io.NewSectionReader(content, at+headerSize, size))
		} else {
			s.Unread = !has(header, 0, "COMM", "SSND", "FVER", "CHAN", "INST", "FLLR", "NAME", "AUTH")
		}
		at += headerSize + size + size%2
	}
}

func (s *search) cafChunks(content *io.SectionReader) {
	const headerSize = 12
	for at := int64(8); !s.Unread && !s.spent(); s.left -= headSize {
		header := readAt(content, at, headerSize)
		if len(header) < headerSize {
			return
		}
		size := int64(min(binary.BigEndian.Uint64(header[4:]), uint64(content.Size()))) // a stream's sound runs to the end
		if s.Unread = !has(header, 0, "desc", "data", "chan", "kuki", "pakt", "free", "peak", "info") || has(header, 0, "info") && size > reach; has(header, 0, "info") {
			texts := bytes.Split(readAt(content, at+headerSize+4, min(size-4, reach)), []byte{0}) // keys and values in turn
			for i := 0; i+1 < len(texts); i += 2 {
				s.namedTag(string(texts[i]))
			}
		}
		at += headerSize + size
	}
}

// asfHeader starts a WMA or WMV file, and asfTags its object of named tags.
const asfHeader, asfTags = "\x30\x26\xb2\x75\x8e\x66\xcf\x11", "\x40\xa4\xd0\xd2\x07\xe3\xd2\x11"

func (s *search) asfObjects(content *io.SectionReader) {
	const firstAt, headerSize, rightsLengthAt = 30, 24, 4
	header := readAt(content, 0, firstAt)
	if len(header) < firstAt {
		return
	}
	objects := readAt(content, firstAt, int64(min(binary.LittleEndian.Uint64(header[16:]), reach))-firstAt)
	for len(objects) > headerSize && !s.Unread {
		size := binary.LittleEndian.Uint64(objects[16:])
		if s.Unread = size < headerSize || size > uint64(len(objects)); s.Unread {
			return
		}
		body := objects[headerSize:size]
		take := func(size int) (taken []byte) {
			taken, body = body[:min(size, len(body))], body[min(size, len(body)):]
			return taken
		}
		number := func() int { return int(binary.LittleEndian.Uint16(append(slices.Clone(take(2)), 0, 0))) }
		switch {
		case has(objects, 0, asfDescription): // the lengths of a title and an author, and then of rights, a description and a rating
			take(rightsLengthAt)
			s.Unread = max(number(), number(), number()) > 2
		case has(objects, 0, asfTags):
			for range number() {
				s.namedTag(string(decode(take(number()))))
				take(2)
				take(number())
			}
		case has(objects, 0, "\xb5\x03\xbf\x5f"): // further objects, among them a library of tags
			s.Unread = bytes.Contains(body, []byte("W\x00M\x00/\x00")) && bytes.Contains(body, []byte("\x94\x1c\x23\x44\x98\x94"))
		}
		objects = objects[size:]
	}
}

// tagsAtEnd walks the tags that any sound may end in: APE's, and the first version of ID3.
func (s *search) tagsAtEnd(content *io.SectionReader) {
	const id3Size, commentAt, commentSize, footerSize = 128, 97, 28, 32
	end := content.Size()
	if end < id3Size {
		return
	} else if tag := readAt(content, end-id3Size, id3Size); has(tag, 0, "TAG") && len(tag) == id3Size && bytes.Count(tag, []byte{0}) > commentSize/2 {
		s.Unread = s.Unread || len(bytes.Trim(tag[commentAt:][:commentSize], " \x00")) > 0
		end -= id3Size
	}
	footer := readAt(content, max(0, end-footerSize), footerSize)
	if !has(footer, 0, "APETAGEX") || len(footer) < footerSize {
		return
	}
	size := int64(binary.LittleEndian.Uint32(footer[12:]))
	if s.Unread = s.Unread || size > min(end, reach); s.Unread {
		return
	}
	for items := readAt(content, end-size, size-footerSize); len(items) > 8; {
		key, rest, _ := bytes.Cut(items[8:], []byte{0})
		s.namedTag(string(key))
		items = rest[min(int64(len(rest)), int64(binary.LittleEndian.Uint32(items))):]
	}
}

// xmpBox starts the ID of the box in which MP4 and JPEG 2000 keep XMP.
const xmpBox = "\xbe\x7a\xcf\xcb"

func (s *search) jpeg2000Boxes(content *io.SectionReader) {
	for kind, box := range boxes(content) {
		isRead := kind == "uuid" && has(readAt(box, 8, 16), 0, xmpBox, "JpgTiffExif", iptcStarts[1])
		s.Unread = s.Unread || !isRead && !slices.Contains([]string{"jP  ", "ftyp", "jp2h", "jp2c", "rreq", "free"}, kind)
	}
}

// photoshopLayers leaves a picture unread if it has layers, whose names, texts and hidden pictures are not walked.
func (s *search) photoshopLayers(content *io.SectionReader) {
	const headerSize, oneLayer = 26, 4 << 10
	at, size := int64(headerSize), int64(0)
	for range 3 { // colours, resources and layers, each after its length
		at += size
		if length := readAt(content, at, 4); len(length) == 4 {
			at, size = at+4, int64(binary.BigEndian.Uint32(length))
		}
	}
	s.Unread = s.Unread || size > oneLayer || hasWords(readAt(content, at, size))
}
