package metadata

import (
	"bytes"
	"encoding/binary"
	"io"
	"slices"
	"strings"
)

// The tags of a sound or a film are walked to their end. One that is on no list here may name anybody, so it leaves the file unread.
// Each list has the tags that describe the work or its coding, and those that scan reads as authors and places.
var (
	id3Frames = strings.Fields(`TIT1 TIT2 TIT3 TALB TRCK TPOS TYER TDAT TIME TDRC TDRL TDEN TDTG TCON TLEN TLAN TSSE TBPM TKEY TCMP TFLT TMED TSOA TSOT APIC CHAP CTOC RVA2 RVAD PCNT
		TPE1 TPE2 TCOM TT1 TT2 TT3 TAL TRK TPA TYE TCO TLE TSS PIC TP1`)
	vorbisKeys = slices.Concat(vorbisAuthors, vorbisPlaces, strings.Fields(`title album tracknumber tracktotal totaltracks discnumber disctotal date year genre language encoder encoder_options
		replaygain_track_gain replaygain_track_peak replaygain_album_gain replaygain_album_peak r128_track_gain r128_album_gain waveformatextensible_channel_mask`))
	riffChunks = strings.Fields(`fmt data fact JUNK PAD FLLR PEAK cue smpl inst idx1 indx hdrl movi odml VP8 VP8L VP8X ALPH ANIM ANMF ICCP EXIF XMP
		INAM IPRD IGNR ICRD ISFT ITRK IPRT ILNG IART`)
	// An atom's name begins with © as one byte, which is left out here.
	mp4Atoms = strings.Fields(`nam alb day gen too swr enc mak mod titl gnre trkn disk cpil pgap tmpo stik covr hdlr keys free name chpl XMP_
		ART aut wrt dir cpy aART auth perf cprt xyz loci`)
	mp4Keys = lazily(`(?i)\A(?:title|encoder|major_brand|minor_version|compatible_brands|creation_time|author|artist|com\.android\.(?:version|capture\.fps|m\w+)|` +
		`com\.apple\.quicktime\.(?:make|model|software|creationdate|title|author|artist|location\..*))\z`)
)

// unwalked start the sound, films and drawings whose tags are not walked: FLV, RealMedia and Fujifilm's raw pictures.
var unwalked = []string{"FLV\x01", ".RMF\x00", ".ra\xfd", "FUJIFILM"}

// walkTags walks the tags of the formats that it knows by their first bytes.
func (s *search) walkTags(head []byte, content *io.SectionReader) {
	switch {
	case has(head, 0, "GIF8"):
		s.gifBlocks(content)
	case has(head, 0, "fLaC", "OggS"):
		s.vorbisTags(readAt(content, 0, reach))
	case has(head, 0, "RIFF") && len(head) > 8:
		s.riffTags(io.NewSectionReader(content, 8, min(int64(binary.LittleEndian.Uint32(head[4:])), content.Size()-8)))
	case has(head, 0, "\x1a\x45\xdf\xa3"):
		s.matroska(content, 0)
	case has(head, 0, "FORM") && has(head, 8, "AIFF", "AIFC"):
		s.aiffChunks(content)
	case has(head, 0, "caff\x00"):
		s.cafChunks(content)
	case has(head, 0, asfHeader):
		s.asfObjects(content)
	case has(head, 4, "jP  \r\n"):
		s.jpeg2000Boxes(content)
	case has(head, 0, "8BPS\x00"):
		s.photoshopLayers(content)
	}
	s.tagsAtEnd(content)
}

// id3Tags walks the frames of versions 2 to 4. The tag begins with its header.
func (s *search) id3Tags(tag *io.SectionReader) {
	const headerSize, rearranged = 10, 0xc0 // the flags for stuffed bytes and for a longer header
	header := readAt(tag, 0, headerSize)
	if len(header) < headerSize {
		return
	}
	version, nameSize, frameHeader := header[3], 4, int64(headerSize)
	if version == 2 {
		nameSize, frameHeader = 3, 6
	}
	s.Unread = s.Unread || header[5]&rearranged != 0
	for at := int64(headerSize); !s.Unread && !s.spent(); s.left -= headSize {
		frame := readAt(tag, at, frameHeader)
		if int64(len(frame)) < frameHeader || frame[0] == 0 { // padding
			return
		}
		size := int64(0)
		for _, b := range frame[nameSize : 2*nameSize] {
			if size <<= 7; version != 4 {
				size <<= 1
			}
			size |= int64(b)
		}
		s.Unread = !slices.Contains(id3Frames, string(frame[:nameSize]))
		at += frameHeader + size
	}
}

// vorbisTags walks the comments of FLAC, Vorbis or Opus. Those that go on in another page of Ogg look damaged.
func (s *search) vorbisTags(start []byte) {
	var block []byte
	const flacProgram, flacComments, lastBlock, blockHeader = 2, 4, 0x80, 4
	for rest, isFLAC := bytes.CutPrefix(start, []byte("fLaC")); isFLAC && len(rest) >= blockHeader; {
		size := int(binary.BigEndian.Uint32(rest) & 0xffffff)
		if rest[0]&^lastBlock == flacComments {
			block = rest[blockHeader:]
		}
		s.Unread = s.Unread || rest[0]&^lastBlock == flacProgram || rest[0]&lastBlock == 0 && len(start) == reach && blockHeader+size >= len(rest)
		isFLAC, rest = rest[0]&lastBlock == 0, rest[min(len(rest), blockHeader+size):]
	}
	for _, mark := range []string{"\x03vorbis", "OpusTags"} {
		if _, rest, found := bytes.Cut(start, []byte(mark)); found && has(start, 0, "OggS") {
			block = rest
		}
	}
	s.Unread = s.Unread || has(start, 0, "OggS") && bytes.Contains(start[:min(len(start), headSize)], []byte("\x80theora")) // a film has further comments
	next := func() (text []byte) {
		if len(block) < 4 || int64(binary.LittleEndian.Uint32(block)) > int64(len(block)-4) {
			s.Unread = true
			return nil
		}
		size := 4 + int(binary.LittleEndian.Uint32(block))
		text, block = block[4:size], block[size:]
		return text
	}
	if block == nil {
		s.Unread = s.Unread || has(start, 0, "OggS") // it has another coding
		return
	} else if next(); len(block) < 4 { // the program's name
		return
	}
	count := binary.LittleEndian.Uint32(block)
	for block = block[4:]; count > 0 && !s.Unread; count-- {
		key, value, _ := bytes.Cut(next(), []byte("="))
		s.Unread = s.Unread || len(value) > 0 && !slices.Contains(vorbisKeys, strings.ToLower(string(key)))
	}
}

// riffTags walks the chunks of WAV, AVI or WebP that follow a name of four bytes, and those of its list of tags.
func (s *search) riffTags(list *io.SectionReader) {
	const headerSize = 8
	for at := int64(4); !s.Unread && !s.spent(); s.left -= headSize {
		header := readAt(list, at, headerSize+4)
		if len(header) < headerSize {
			return
		}
		name, size := string(header[:4]), int64(binary.LittleEndian.Uint32(header[4:]))
		if name == "LIST" {
			name = string(header[headerSize:])
		}
		switch inside := io.NewSectionReader(list, at+headerSize, min(size, list.Size()-at-headerSize)); {
		case name == "INFO" && s.depth < maxDepth:
			s.depth++
			s.riffTags(inside)
			s.depth--
		case strings.EqualFold(name, "id3 "):
			s.id3Tags(inside)
		case size == 0 && name == "data", size == 0 && has(header, 0, "VP8"): // it was written as a stream, and runs to the end
			return
		default:
			s.Unread = !slices.Contains(riffChunks, strings.TrimSpace(name))
		}
		at += headerSize + size + size%2
	}
}

// mp4Tags walks the boxes that lead to tags, and then those. A tag whose name is a number has its key in the box "keys".
func (s *search) mp4Tags(box *io.SectionReader, depth int, amongTags bool) {
	const trackDepth, deepest = 3, 6
	for kind, inner := range boxes(box) {
		if s.left -= headSize; s.spent() || depth > deepest {
			s.Unread = true
			return
		}
		content := func(from int64) *io.SectionReader { return io.NewSectionReader(inner, from, max(0, inner.Size()-from)) }
		switch kind {
		case "hdlr": // a track of tags, such as a camera's record of its way
			s.Unread = s.Unread || depth == trackDepth && has(readAt(inner, 16, 4), 0, "meta", "camm")
		case "uuid":
			s.Unread = s.Unread || !has(readAt(inner, 8, 4), 0, xmpBox) && hasWords(readAt(inner, 8, reach))
		case "moov", "trak", "mdia":
			s.mp4Tags(content(8), depth+1, false)
		case "udta", "ilst":
			s.mp4Tags(content(8), depth+1, true)
		case "meta":
			if has(readAt(inner, 8, 4), 0, "\x00\x00\x00\x00") { // a version, which QuickTime lacks
				s.mp4Tags(content(12), depth+1, false)
			} else {
				s.mp4Tags(content(8), depth+1, false)
			}
		case "keys":
			for _, key := range boxes(content(16)) {
				s.Unread = s.Unread || !mp4Keys().Match(readAt(key, 8, headSize))
			}
		default:
			s.Unread = s.Unread || amongTags && kind[0] != 0 && !slices.Contains(mp4Atoms, strings.TrimPrefix(kind, "\xa9"))
		}
	}
}
