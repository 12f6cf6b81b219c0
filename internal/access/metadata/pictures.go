package metadata

import (
	"bytes"
	"compress/zlib"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"io"
	"strings"

	"github.com/bep/imagemeta"
)

// pictureReach is how much of a picture is also searched as plain bytes. Exif takes 64 KiB at most.
const pictureReach = 128 << 10

func pictureFormat(head []byte) (imagemeta.ImageFormat, bool) {
	switch {
	case has(head, 0, "\xff\xd8\xff"):
		return imagemeta.JPEG, true
	case has(head, 0, "\x89PNG"):
		return imagemeta.PNG, true
	case has(head, 0, tiffStarts...): // and so do most cameras' raw files
		return imagemeta.TIFF, true
	case has(head, 0, "RIFF") && has(head, 8, "WEBP"):
		return imagemeta.WebP, true
	case has(head, 4, "ftypavi"):
		return imagemeta.AVIF, true
	case has(head, 4, "ftyphei", "ftyphev", "ftypmif", "ftypmsf"):
		return imagemeta.HEIF, true
	case has(head, 4, "JXL \r\n"):
		return imagemeta.JXL, true
	}
	return 0, false
}

var tiffStarts = []string{"II*\x00", "MM\x00*"}

func (s *search) picture(content *io.SectionReader, format imagemeta.ImageFormat) {
	s.tags(io.NewSectionReader(content, 0, content.Size()), format)
	start := readAt(content, 0, pictureReach)
	s.scan(start)
	switch format {
	case imagemeta.PNG:
		s.pngTexts(content)
	case imagemeta.JPEG:
		s.jpegComments(start)
	}
}

func (s *search) jpegComments(data []byte) {
	const comment, pixels = 0xfe, 0xda
	for data = data[min(2, len(data)):]; len(data) >= 4 && data[0] == 0xff && data[1] != pixels; {
		end := min(max(2+int(binary.BigEndian.Uint16(data[2:])), 4), len(data))
		if text := data[4:end]; data[1] == comment && !has(text, 0, "CREATOR: gd-jpeg") { // which is a program
			s.comment(text)
		}
		data = data[end:]
	}
}

func (s *search) tags(content io.ReadSeeker, format imagemeta.ImageFormat) {
	_, _ = imagemeta.Decode(imagemeta.Options{
		R: content, ImageFormat: format, Sources: imagemeta.EXIF | imagemeta.IPTC | imagemeta.XMP,
		ShouldHandleTag: func(imagemeta.TagInfo) bool { return true },
		HandleTag: func(tag imagemeta.TagInfo) error {
			switch strings.ToLower(tag.Tag) {
			case "artist", "xpauthor", "ownername", "cameraownername", "by-line", "creator", "copyright", "copyrightnotice", "credit", "photographer":
				s.Author = s.Author || isSet(tag)
			case "gpslatitude", "gpslongitude", "gpsdestlatitude", "city", "sub-location", "location":
				s.Place = s.Place || isSet(tag)
			}
			return nil
		},
	})
}

// isSet is false for what cameras write when they have no name or no fix.
func isSet(tag imagemeta.TagInfo) bool {
	value := strings.Trim(fmt.Sprint(tag.Value), " \x00[]0")
	return value != "" && value != "NaN" && value != "undef"
}

// embeddedExif reads the tags of photographs that lie as they are in another file, such as a PDF.
func (s *search) embeddedExif(data []byte) {
	for _, mark := range []string{"Exif\x00\x00", "CMT1"} { // the second is in Canon's raw files
		for rest, found := data, true; found && s.left > 0; {
			if _, rest, found = bytes.Cut(rest, []byte(mark)); has(rest, 0, tiffStarts...) {
				s.left -= 64 << 10
				s.tags(bytes.NewReader(rest), imagemeta.TIFF)
			}
		}
	}
}

// pngTexts reads the chunks of text, which may be packed, and may follow the pixels.
func (s *search) pngTexts(content *io.SectionReader) {
	for at := int64(8); s.left > 0; s.left -= headSize {
		header := readAt(content, at, 8)
		if len(header) < 8 {
			return
		}
		size, kind := int64(binary.BigEndian.Uint32(header)), string(header[4:])
		if kind == "tEXt" || kind == "zTXt" || kind == "iTXt" {
			keyword, text, _ := bytes.Cut(s.unpack(io.NewSectionReader(content, at+8, size), reach), []byte{0})
			packed := kind == "zTXt" || kind == "iTXt" && has(text, 0, "\x01")
			if kind == "iTXt" && len(text) > 2 { // two flags, a language and a translated keyword come first
				fields := bytes.SplitN(text[2:], []byte{0}, 3)
				text = fields[len(fields)-1]
			}
			if unpacker, err := zlib.NewReader(bytes.NewReader(bytes.TrimPrefix(text, []byte{0}))); packed && err == nil {
				text = s.unpack(unpacker, reach)
			}
			if words := bytes.Fields(text); has(keyword, 0, "Raw profile type") && len(words) > 2 { // a name, a length, and hexadecimal digits
				text, _ = hex.AppendDecode(nil, bytes.Join(words[2:], nil))
			}
			s.fields(fmt.Appendf(nil, "%s: %.80s", keyword, text))
			s.scan(text)
		}
		at += size + 12
	}
}
