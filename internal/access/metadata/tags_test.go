package metadata

import (
	"encoding/binary"
	"testing"

	"github.com/bep/imagemeta"
)

func TestATagThatWickDoesNotKnowHoldsASoundOrAFilmBack(t *testing.T) {
	little := func(text string) string {
		return string(binary.LittleEndian.AppendUint32(nil, uint32(len(text)))) + text
	}
	box := func(kind, inside string) string {
		return string(binary.BigEndian.AppendUint32(nil, uint32(8+len(inside)))) + kind + inside
	}
	film := func(tags string) string {
		return box("ftyp", "isom") + box("moov", box("udta", box("meta", "\x00\x00\x00\x00"+tags)))
	}
	comments := func(key string) string {
		return little("lavf") + "\x02\x00\x00\x00" + little("DATE=2027") + little(key+"=Salt")
	}
	for _, c := range []struct {
		harmless, unknown string
		with              func(tag string) string
	}{
		{"TIT2", "COMM", func(tag string) string {
			return "ID3\x03\x00\x00\x00\x00\x00\x20TRCK\x00\x00\x00\x02\x00\x00\x001" + tag + "\x00\x00\x00\x05\x00\x00\x00Salt\x00\x00\x00\x00\x00"
		}},
		{"TITLE", "CONTACT", func(tag string) string { return "fLaC\x00\x00\x00\x01a\x84\x00\x00\x40" + comments(tag) }},
		{"title", "comment", func(tag string) string { return "OggS\x00\x02\x00\x00OpusTags" + comments(tag) }},
		{"INAM", "IENG", func(tag string) string {
			return "RIFF" + little("WAVEdata"+little("a")+"\x00LIST"+little("INFO"+tag+little("Salt")))
		}},
		{"JUNK", "bext", func(tag string) string { return "RIFF" + little("WAVE"+tag+little("Salt")) }},
		{"\xa9nam", "ownr", func(tag string) string { return film(box("ilst", box(tag, box("data", "Salt")))) }},
		{"title", "publisher", func(tag string) string { return film(box("keys", "\x00\x00\x00\x00\x00\x00\x00\x01"+box("mdta", tag))) }},
	} {
		if harmless, unknown := find("", c.with(c.harmless)), find("", c.with(c.unknown)); harmless != (Traces{}) || unknown != (Traces{Unread: true}) {
			t.Errorf("%q has %#v, and %q has %#v", c.harmless, harmless, c.unknown, unknown)
		}
	}
}

func TestAPhotographsCaptionIsReadAsAComment(t *testing.T) {
	for caption, held := range map[string]bool{"Photo by Ada": true, "The quay at night": false} {
		if got := find("a.jpg", photograph(t, imagemeta.Meta{Description: caption})); (got != Traces{}) != held {
			t.Errorf("%q has %#v", caption, got)
		}
	}
}
