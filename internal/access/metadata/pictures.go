package metadata

import (
	"bufio"
	"bytes"
	"compress/zlib"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/bep/imagemeta"
)

func pictureFormat(head []byte) (imagemeta.ImageFormat, bool) {
	switch {
	case has(head, 0, "\xff\xd8\xff"):
		return imagemeta.JPEG, true
	case has(head, 0, "\x89PNG"):
		return imagemeta.PNG, true
	case has(head, 0, tiffStarts...) || has(head, 0, rawStarts...): // and so do most cameras' raw files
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

var (
	tiffStarts = []string{"II*\x00", "MM\x00*"}
	// rawStarts are those of Olympus and Panasonic, whose raw files are TIFF under another mark.
	rawStarts = []string{"IIRO", "IIRS", "IIU\x00"}
	bigTIFF   = []string{"II+\x00\x08\x00", "MM\x00+\x00\x08"}
)

func (s *search) picture(content *io.SectionReader, format imagemeta.ImageFormat) {
	s.tags(fromStart(content), format)
	s.ends(content)
	switch format {
	case imagemeta.PNG:
		s.pngTexts(content)
	case imagemeta.JPEG:
		s.jpegSegments(content)
		s.jpegTrailer(content)
	case imagemeta.JXL:
		for kind := range boxes(content) { // these hold tags, and what else a JPEG had, packed by Brotli
			s.Unread = s.Unread || kind == "brob" || kind == "jbrd"
		}
	case imagemeta.TIFF:
		s.exif(content)
		if has(readAt(content, 0, 4), 0, rawStarts...) {
			start := readAt(content, 0, reach)
			copy(start, tiffStarts[0])
			s.tags(bytes.NewReader(start), format)
		}
	}
}

// gifBlocks walks a GIF's extensions. Each is a chain of pieces, as its pixels are.
func (s *search) gifBlocks(content *io.SectionReader) {
	const headerSize, flagsAt, picture, extension, comment, program = 13, 10, 0x2c, 0x21, 0xfe, 0xff
	blocks := bufio.NewReader(fromStart(content))
	take := func(size int) []byte {
		taken := make([]byte, size)
		_, _ = io.ReadFull(blocks, taken) // zeros end every chain
		return taken
	}
	skipColours := func(flags byte) { take(int(flags>>7) * 3 << (flags&7 + 1)) }
	chain := func(isKept bool) (data []byte) {
		for size, err := blocks.ReadByte(); size > 0 && err == nil; size, err = blocks.ReadByte() {
			if isKept && len(data) < reach {
				data = append(data, take(int(size))...)
			} else {
				_, _ = blocks.Discard(int(size)) // the next read fails too
			}
		}
		return data
	}
	skipColours(take(headerSize)[flagsAt])
	for {
		switch take(1)[0] {
		case picture:
			skipColours(take(9)[8])
			take(1)
			chain(false)
		case extension:
			if kind, data := take(1)[0], chain(true); kind == comment {
				s.remark(data)
			} else if kind == program && !has(data, 0, "NETSCAPE", "ANIMEXTS", "XMP Data", "ICCRGBG1", "ImageMagick", "MGK8BIM", "MGKIPTC") {
				s.Unread = true
			}
		default:
			return
		}
	}
}

// jpegTags start the segments that are read, or hold only colours and measures.
var jpegTags = []string{"JFIF", "JFXX", "Exif", "http://ns.adobe.com/", "ICC_PROFILE", "MPF", "Photoshop 3.0", "Adobe"}

// jpegSegments reads the comments, and notices tags that are cut off.
func (s *search) jpegSegments(content *io.SectionReader) {
	const tags, comment, pixels = 0xe1, 0xfe, 0xda
	for at := int64(2); !s.spent(); s.left -= headSize {
		header := readAt(content, at, 4)
		if len(header) < 4 || header[0] != 0xff || header[1] == pixels {
			return
		}
		size := max(int64(binary.BigEndian.Uint16(header[2:]))-2, 0)
		if header[1] == comment {
			if text := readAt(content, at+4, size); !has(text, 0, "CREATOR: gd-jpeg") { // which is a program
				s.remark(text)
			}
		} else if header[1]&0xf0 == 0xe0 && !has(readAt(content, at+4, 32), 0, jpegTags...) { // a program's own
			s.Unread = s.Unread || hasWords(readAt(content, at+4, size))
		}
		at += 4 + size
		s.Unread = s.Unread || header[1] == tags && at > content.Size()
	}
}

// jpegTrailer reads what programs append to a picture.
func (s *search) jpegTrailer(content *io.SectionReader) {
	const afcpSize = 12
	end := readAt(content, max(0, content.Size()-reach), reach)
	if at := bytes.LastIndex(end, []byte("\xff\xd9")); at >= 0 {
		s.Unread = s.Unread || hasWords(end[at:]) || has(end, max(0, len(end)-afcpSize), "AXS!", "AXS*") // which end IPTC's tags
	}
}

func (s *search) tags(content io.ReadSeeker, format imagemeta.ImageFormat) {
	model := ""
	_, _ = imagemeta.Decode(imagemeta.Options{
		R: content, ImageFormat: format, Sources: imagemeta.EXIF | imagemeta.IPTC | imagemeta.XMP,
		ShouldHandleTag: func(imagemeta.TagInfo) bool { return true },
		HandleTag: func(tag imagemeta.TagInfo) error {
			switch strings.ToLower(tag.Tag) {
			case "artist", "xpauthor", "ownername", "cameraownername", "by-line", "creator", "copyright", "rights", "copyrightnotice", "credit", "photographer",
				"contact", "writer-editor":
				if several, ok := tag.Value.([]string); ok && isSet(tag) {
					s.author(several...)
				} else if isSet(tag) {
					s.author(fmt.Sprint(tag.Value))
				}
			case "usercomment", "xpcomment", "imagedescription", "caption-abstract", "description", "specialinstructions",
				"objectname", "headline", "xptitle", "xpsubject", "documentname", "pagename":
				s.remark(fmt.Append(nil, tag.Value))
			case "model":
				model = fmt.Sprint(tag.Value)
			case "hostcomputer": // a phone gives its model
				if host := fmt.Sprint(tag.Value); host != model {
					s.remark([]byte(host))
				}
			case "keywords", "xpkeywords":
				s.keywords(fmt.Append(nil, tag.Value))
			case "gpslatitude", "gpslongitude", "gpsdestlatitude", "city", "sub-location", "location":
				s.Place = s.Place || isSet(tag)
			default:
				if tag.Source == imagemeta.IPTC && !harmlessIPTC().MatchString(tag.Tag) {
					s.property(tag.Tag, strings.Trim(fmt.Sprint(tag.Value), "[]"))
				}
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

var (
	// iptcStarts are the marks of IPTC's tags in Photoshop's resources and in JPEG 2000.
	iptcStarts   = []string{"8BIM\x04\x04", "\x33\xc7\xa4\xd2\xb8\x1d\x47\x23\xa0\xba\xf1\xa3\xe0\x97\xad\x38"}
	harmlessIPTC = lazily(`(?i)Version|CharacterSet|Date|Time|Urgency|Category|OriginatingProgram|Prefs`)
	iptc         = patterns{anyOf(`\x1c\x02[\x50\x6e\x74\x76\x7a]\x00[^\x00][^\x00 ]`), anyOf(`\x1c\x02[\x5a\x5c]\x00[^\x00][^\x00 ]`)}
)

// embeddedTags reads the Exif and IPTC tags that lie as they are in a file of any kind, such as a PDF.
func (s *search) embeddedTags(data []byte) {
	const tagsSize = 16 << 10
	for _, start := range tiffStarts {
		for rest := range after(data, start) {
			// Four bytes occur by chance, so they count only with the usual offset, or after a mark. The second is Canon's.
			at := len(data) - len(rest) - len(start)
			named := bytes.HasSuffix(data[:at], []byte("Exif\x00\x00")) || bytes.HasSuffix(data[:at], []byte("CMT1"))
			if (named || has(rest, 0, "\x08\x00\x00\x00", "\x00\x00\x00\x08")) && !s.spent() {
				s.left -= tagsSize
				s.tags(bytes.NewReader(data[at:]), imagemeta.TIFF)
				s.exif(io.NewSectionReader(bytes.NewReader(data[at:]), 0, int64(len(data)-at)))
			}
		}
	}
	for _, start := range iptcStarts {
		for rest := range after(data, start) {
			if !s.spent() {
				s.left -= tagsSize
				s.match(iptc, rest[:min(len(rest), tagsSize)], iptcNames)
			}
		}
	}
}

// pngChunks are those that are read, or hold only pixels, colours and measures.
var pngChunks = strings.Fields(`tEXt zTXt iTXt eXIf IHDR PLTE IDAT tRNS cHRM gAMA iCCP sBIT sRGB cICP mDCV cLLI bKGD hIST pHYs sPLT tIME acTL fcTL fdAT
	oFFs sCAL sTER vpAg caNv orNT iDOT CgBI npTc`)

// pngKeywords are those of texts that name a program, or have tags that scan reads.
var pngKeywords = lazily(`(?i)\A(?:Software|Creation Time|XML:com\.adobe\.xmp|Raw profile type \w+|(?:date|exif|icc|png|jpeg|tiff|xmp\w*):.*|Thumb::.*)\z`)

// pngTexts reads the chunks of text, which may be packed, and may follow the pixels.
func (s *search) pngTexts(content *io.SectionReader) {
	for at := int64(8); !s.spent(); s.left -= headSize {
		header := readAt(content, at, 8)
		if len(header) < 8 || has(header, 4, "IEND") {
			return
		}
		size, kind := int64(binary.BigEndian.Uint32(header)), string(header[4:])
		if kind == "tEXt" || kind == "zTXt" || kind == "iTXt" {
			keyword, text, _ := bytes.Cut(s.unpack(io.NewSectionReader(content, at+8, size)), []byte{0})
			packed := kind == "zTXt" || kind == "iTXt" && has(text, 0, "\x01")
			if kind == "iTXt" && len(text) > 2 { // two flags, a language and a translated keyword come first
				fields := bytes.SplitN(text[2:], []byte{0}, 3)
				text = fields[len(fields)-1]
			}
			if unpacker, err := zlib.NewReader(bytes.NewReader(bytes.TrimPrefix(text, []byte{0}))); packed && err == nil {
				text = s.unpack(unpacker)
			}
			if words := bytes.Fields(text); has(keyword, 0, "Raw profile type") && len(words) > 2 { // a name, a length, and hexadecimal digits
				text, _ = hex.AppendDecode(nil, bytes.Join(words[2:], nil))
			}
			s.fields(fmt.Appendf(nil, "%s: %.*s", keyword, 2*MaxName, bytes.ReplaceAll(text[:min(len(text), headSize)], []byte("\n"), []byte("\n "))))
			s.scan(text)
			if found := accountsIn(text[:min(len(text), valueReach)], inSource); found != nil {
				s.perhaps(found...)
			}
			if !pngKeywords().Match(keyword) {
				s.remark(text[:min(len(text), valueReach)])
				s.Unread = s.Unread || !isCaption().Match(keyword) && !wordless().Match(text) && !harmlessProperty().Match(keyword)
			}
		}
		s.Unread = s.Unread || !slices.Contains(pngChunks, kind)
		at += size + 12
	}
}
