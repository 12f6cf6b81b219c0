package metadata

import (
	"bytes"
	"encoding/binary"
	"io"
	"iter"
	"regexp"
	"slices"
	"strings"
)

// A mark is the name of a binary tag, and what follows it if it is set. Both together are too long to occur by chance.
type mark struct {
	name string
	then func() *regexp.Regexp
}

func marked(then string, names ...string) (marks []mark) {
	for _, name := range names {
		marks = append(marks, mark{name, lazily(`\A(?s:` + then + `)`)})
	}
	return marks
}

var (
	authorMarks = slices.Concat(
		marked(`\x00\x00`, "TPE1", "TPE2", "TCOM"),                                                   // ID3
		marked(`\x00[^\x00]|\x00\x00..?data`, "\xa9ART", "\xa9aut", "\xa9wrt", "\xa9dir", "\xa9cpy"), // QuickTime and MP4
		marked(`\x00\x00..?data`, "aART", "auth", "perf", "cprt"),                                    // MP4
		marked(`\x00{4}(\x00\x00)?[^\x00]`, "auth", "perf"),                                          // 3GP
		marked(`[^\x00]\x00\x00\x00[^\x00]|.[\x01-\x03]\x00\x00[^\x00]`, "IART"),                     // WAV and AVI
		marked(`\x00\x00\x00[^\x00]{2}`, "AUTH"),                                                     // AIFF
		marked(`\x00[^\x00]`, "\x00\x00\x00\x00Artist", "\x00\x00\x00\x00artist"),                    // APE
		marked(``, "ARTISTD", "AUTHORD\x87", "\x00\x06artist\x02"),                                   // Matroska and FLV
		marked(`author|artist`, "com.apple.quicktime."),
		marked(`(?i:author|(album_)?artist|composer|performer)\x00\x00`, "mdta"), // as ffmpeg names them
	)
	placeMarks = slices.Concat(
		marked(`(.{2,4}|\x00\x00..?data.{8})[+-]\d\d\.\d`, "xyz"), marked(`(?i:location)[\x00-]`, "mdta"), marked(`\x00{4}`, "loci"),
		marked(``, "com.apple.quicktime.location.ISO6709", "LOCATIOND"),
	)

	// These name the comments of FLAC and Ogg, in any case.
	vorbisAuthors = strings.Fields("artist albumartist album_artist performer composer author")
	vorbisPlaces  = strings.Fields("location")
)

// asfDescription starts the title and the author of a WMA or WMV file.
const asfDescription = "\x33\x26\xb2\x75\x8e\x66\xcf\x11\xa6\xd9\x00\xaa\x00\x62\xce\x6c"

// ends searches a file of any kind as plain bytes.
func (s *search) ends(content *io.SectionReader) {
	if content.Size() <= 2*reach {
		s.scan(readAt(content, 0, 2*reach))
		return
	}
	s.scan(readAt(content, 0, reach))
	s.scan(readAt(content, content.Size()-reach, reach))
}

func (s *search) whole(content *io.SectionReader) {
	for _, data := range windows(content) {
		s.scan(data)
	}
}

func (s *search) scan(data []byte) {
	s.properties(data)
	s.embeddedTags(data)
	s.memberAmong(data)
	place := func(...string) { s.Place = true }
	findMarks(data, authorMarks, s.author)
	findMarks(data, placeMarks, place)
	findVorbisComments(data, vorbisAuthors, s.author)
	findVorbisComments(data, vorbisPlaces, place)
	const authorLengthAt = 10
	for rest := range after(data, asfDescription) {
		if len(rest) >= authorLengthAt+2 && binary.LittleEndian.Uint16(rest[authorLengthAt:]) > 2 {
			s.author()
		}
	}
	if has(data, 0, "caff") && bytes.Contains(data, []byte("artist\x00")) {
		s.author()
	}
	const id3v1Size, artistAt, artistSize = 128, 33, 30
	if tag := data[max(0, len(data)-id3v1Size):]; len(tag) == id3v1Size && has(tag, 0, "TAG") {
		if artist := bytes.Trim(tag[artistAt:][:artistSize], " \x00"); len(artist) > 0 {
			s.author(textOf(artist))
		}
	}
}

func findMarks(data []byte, marks []mark, found func(...string)) {
	for _, m := range marks {
		for rest := range after(data, m.name) {
			if m.then().Match(rest[:min(len(rest), 32)]) {
				found(taggedName(m.name, rest))
			}
		}
	}
}

// findVorbisComments looks for the end of a length, one of some keys, and a value.
func findVorbisComments(data []byte, keys []string, found func(...string)) {
	for rest := range after(data, "=") {
		before := data[:len(data)-len(rest)-1]
		for _, key := range keys {
			if at := len(before) - len(key); at >= 2 && has(before, at-2, "\x00\x00") && bytes.EqualFold(before[at:], []byte(key)) {
				length := int(binary.LittleEndian.Uint16(before[max(0, at-4):])) - len(key+"=")
				found(textOf(rest[:max(0, min(length, len(rest), valueReach))]))
			}
		}
	}
}

// id3 reads all of the tag with which a sound file starts, since its cover may come before the artist.
func (s *search) id3(head []byte, content *io.SectionReader) {
	s.ends(content)
	const versionAt, sizeAt, headerSize = 3, 6, 10
	if len(head) < headerSize {
		return
	}
	size := int64(0)
	for _, b := range head[sizeAt:headerSize] {
		size = size<<7 | int64(b&0x7f)
	}
	tag := io.NewSectionReader(content, 0, min(headerSize+size, content.Size()))
	s.id3Tags(tag)
	for _, data := range windows(tag) {
		s.scan(data)
		s.Author = s.Author || head[versionAt] == 2 && bytes.Contains(data, []byte("TP1\x00"))
	}
}

// film also reads the box that describes it, which in a long film may be far from either end of the file.
func (s *search) film(content *io.SectionReader) {
	s.ends(content)
	s.mp4Tags(content, 0, false)
	for kind, box := range boxes(content) {
		if kind == "moov" && content.Size() > 2*reach {
			s.whole(box)
		}
	}
}

// boxes yields the first parts of a file in the form of MP4, each with its kind. The last may be cut off.
func boxes(content *io.SectionReader) iter.Seq2[string, *io.SectionReader] {
	const most, longestHeader = 64, 16
	return func(yield func(string, *io.SectionReader) bool) {
		for at, n := int64(0), 0; n < most; n++ {
			header := readAt(content, at, longestHeader)
			if len(header) < 8 {
				return
			}
			size := int64(binary.BigEndian.Uint32(header))
			if size == 1 && len(header) == longestHeader {
				size = int64(binary.BigEndian.Uint64(header[8:]))
			}
			if size < 8 || size > content.Size()-at {
				size = content.Size() - at
			}
			if !yield(string(header[4:8]), io.NewSectionReader(content, at, size)) {
				return
			}
			at += size
		}
	}
}
