package metadata

import (
	"bytes"
	"encoding/binary"
	"io"
	"slices"
	"strings"
	"sync"
	"unicode/utf8"
)

// Cameras and programs write tags of their own into Exif, and a camera's notes have no public form.
// So any text there that has a word which is not a camera's leaves the file unread.

// readExif are the tags that name a device or a program, that hold colours, pixels or tags of another kind, or that tags reads.
var readExif = []uint16{
	0x10d, 0x10e, 0x10f, 0x110, 0x11d, 0x131, 0x13b, 0x13c, 0x15b, 0x2bc, 0x8298, 0x83bb, 0x8649, 0x8773, 0x9286,
	0x9c9b, 0x9c9c, 0x9c9d, 0x9c9e, 0x9c9f, 0xa430, 0xa433, 0xa434, 0x000b, 0xc614, 0xc615, 0xc6f8,
}

// exifDirectories are the tags that lead to more tags.
var exifDirectories = []uint16{0x14a, 0x8769, 0x8825, 0xa005}

// cameraWords are what cameras write among their settings.
var cameraWords = sync.OnceValue(func() map[string]bool {
	return wordsOf(`auto normal fine basic standard manual off none low high med medium color colour vivid neutral portrait landscape natural raw jpeg jpg img
		firmware version ver digital camera picture pictureinfo info printim type mode scene sunny cloudy shade daylight enhanced speedlight ttl built flash custom center spot single cont
		canon nikon olympus olymp fujifilm sony panasonic pentax ricoh minolta konica kodak casio sanyo samsung apple leica sigma google eos powershot ixus rebel
		ios bplist flags value timescale epoch dsc cam aoc lens usm stm lumix vario wgs ascii gps network fused cellid wlan thm undef relatedsound`)
})

// exif walks the tags of a TIFF, which is also the form of Exif within other pictures.
func (s *search) exif(tiff *io.SectionReader) {
	const entrySize, mostDirectories, byteType, textType, unknownType = 12, 64, 1, 2, 7
	header := readAt(tiff, 0, 8)
	if len(header) < 8 {
		return
	}
	var order binary.ByteOrder = binary.BigEndian
	if header[0] == 'I' {
		order = binary.LittleEndian
	}
	var device []byte // its maker and model, which its notes repeat
	var unknown [][]byte
	directories := []uint32{order.Uint32(header[4:])}
	for i := 0; i < len(directories) && i < mostDirectories && !s.spent(); i++ {
		count := readAt(tiff, int64(directories[i]), 2)
		if len(count) < 2 {
			continue
		}
		entries := readAt(tiff, int64(directories[i])+2, int64(order.Uint16(count))*entrySize+4)
		s.left -= len(entries)
		for ; len(entries) >= entrySize && !s.spent(); entries = entries[entrySize:] {
			tag, kind, size, place := order.Uint16(entries), order.Uint16(entries[2:]), int64(order.Uint32(entries[4:])), order.Uint32(entries[8:])
			isText := kind == byteType || kind == textType || kind == unknownType
			if slices.Contains(exifDirectories, tag) && size == 1 && !slices.Contains(directories, place) {
				directories = append(directories, place)
			} else if !isText || size <= 4 {
				continue
			} else if isDevice := tag == 0x10f || tag == 0x110 || tag == 0x131 || tag == 0xa434; isDevice {
				device = append(append(device, ' '), readAt(tiff, int64(place), min(size, MaxName))...)
			} else if !slices.Contains(readExif, tag) {
				value := append(readAt(tiff, int64(place), min(size, reach)), 0)
				unknown, s.left = append(unknown, value), s.left-len(value)
			}
		}
		if len(entries) == 4 && order.Uint32(entries) != 0 && !slices.Contains(directories, order.Uint32(entries)) {
			directories = append(directories, order.Uint32(entries))
		}
	}
	own := wordsOf(strings.ToLower(string(device)))
	for _, value := range unknown {
		s.Unread = s.Unread || hasForeignWord(value, own)
	}
}

// hasForeignWord looks at the texts that end in a zero. Noise rarely has one that is spelt like words.
func hasForeignWord(value []byte, own map[string]bool) bool {
	for text := range bytes.SplitSeq(value, []byte{0}) {
		if start := bytes.LastIndexFunc(text, func(r rune) bool { return r < ' ' || r == utf8.RuneError }); start >= 0 { // a figure may come just before it
			if text = text[start+1:]; len(text) < shortestAfterFigure {
				continue
			}
		}
		if len(text) < shortestTag || len(text) > valueReach || !speltAsWords().Match(text) {
			continue
		}
		for word := range wordsOf(strings.ToLower(string(text))) {
			if len(word) >= 3 && strings.Trim(word, word[:1]) != "" && !own[word] && !cameraWords()[word] && !labels()[word] {
				return true
			}
		}
	}
	return false
}

const shortestTag, shortestAfterFigure = 5, 7

var speltAsWords = lazily(`\A *(?:(?:\p{Lu}?\p{Ll}{2,}|\p{Lu}+|\p{Lo}+|\d+)(?:[ .,:@/\\_'()-]+|\z))+\z`)
