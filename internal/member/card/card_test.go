package card

import (
	"errors"
	"reflect"
	"strings"
	"testing"

	"lanternwick.org/wick/internal/core/tunnel"
)

// sampleText is a card of format version 1, as the first release printed it.
const sampleText = "wickcard12g0g40r00000000000000000000000000000000000000000000fy2vcc5q78sbjdsvpjrvb0k0000g73mmgc8011pw000000000000000000080040h0t3fdnjjwsbrc5pq0v355sqq4szzzw000000bgpbqgyw"

var sample = Card{
	Network:   "lanternwick",
	Key:       tunnel.PublicKey{1, 2, 3, 31: 255},
	Addresses: []string{"192.0.2.7:7465", "[2001:db8::1]:1", "home.example.org:65535"},
}

func wrapped(text string, width int, before, after string) (out string) {
	for ; len(text) > width; text = text[width:] {
		out += before + text[:width] + after
	}
	return out + before + text
}

func TestStoredSample(t *testing.T) {
	if text, err := sample.Encode(); text != sampleText {
		t.Errorf("Encode = %q, %v", text, err)
	}
}

func TestPastedCardsReadLikeCleanOnes(t *testing.T) {
	for name, text := range map[string]string{
		"clean":            sampleText,
		"upper case":       strings.ToUpper(sampleText),
		"line breaks":      wrapped(sampleText, 7, "", "\r\n"),
		"quoted reply":     wrapped(sampleText, 40, "> > ", "\n"),
		"web mail":         wrapped(sampleText, 40, "&gt; ", "\n"),
		"quoted-printable": wrapped(sampleText, 75, "", "=\r\n"),
		"chat":             "\ufeff“`" + wrapped(sampleText, 20, "", "\u200b\u00ad\u00a0") + "`”",
		"whole mail":       "Hello Ben,\nhere is my wick card:\n\n" + sampleText + "\n\nAll the best, Ada",
		"quoted twice":     sampleText + "\nOn Monday Ada wrote:\n> " + sampleText,
		"read aloud":       prefix + strings.NewReplacer("0", "O", "1", "l").Replace(sampleText[len(prefix):]),
	} {
		if got, err := Parse(text); err != nil || !reflect.DeepEqual(got, sample) {
			t.Errorf("%s: got %+v, %v", name, got, err)
		}
	}
}

func TestEveryTypoIsCaught(t *testing.T) {
	for i := range len(sampleText) {
		typos := []string{sampleText[:i], sampleText[:i] + sampleText[i+1:] + " best wishes"}
		for _, letter := range alphabet + "u" {
			typos = append(typos, sampleText[:i]+string(letter)+sampleText[i+1:])
		}
		if i > 0 {
			typos = append(typos, sampleText[:i-1]+sampleText[i:i+1]+sampleText[i-1:i]+sampleText[i+1:])
		}
		for _, typo := range typos {
			if _, err := Parse(typo); err == nil && !strings.HasPrefix(lettersAndDigits(typo), sampleText) {
				t.Fatalf("accepted %q", typo)
			}
		}
	}
}

func TestRefusalsNameTheirCause(t *testing.T) {
	other, _ := Card{Network: "other"}.Encode()
	for text, want := range map[string]error{
		"hello":                                  ErrMissing,
		"my wick card: " + sampleText[:60]:       ErrCut,
		sampleText[:30] + "zz" + sampleText[32:]: ErrTypo,
		prefix + "2" + sampleText[9:]:            ErrVersion,
		sampleText + " " + other:                 ErrSeveral,
		strings.Repeat(" ", MaxText) + other:     ErrTooLong,
	} {
		if _, err := Parse(text); !errors.Is(err, want) {
			t.Errorf("%.40q: got %v, want %v", text, err, want)
		}
	}
}

func TestLargestCard(t *testing.T) {
	address := strings.Repeat("a", maxHost) + ":1"
	largest := Card{Network: strings.Repeat("n", MaxNetwork), Addresses: []string{address, address, address, address}}
	text, _ := largest.Encode()
	if got, err := Parse(text); err != nil || !reflect.DeepEqual(got, largest) {
		t.Errorf("got %+v, %v", got, err)
	}
}

func TestCleanAddress(t *testing.T) {
	for typed, want := range map[string]string{
		" Home.Example.ORG:080 ": "home.example.org:80",
		"[::ffff:192.0.2.1]:9":   "192.0.2.1:9",
		"example.org":            "",
		"example.org:0":          "",
		"0.0.0.0:9":              "",
		":9":                     "",
		"a\x1b[2Jb:9":            "",
		"a b:9":                  "",
	} {
		if got, err := CleanAddress(typed); got != want || (err == nil) != (want != "") {
			t.Errorf("%q: got %q, %v", typed, got, err)
		}
	}
}

func checkRoundTrip(t *testing.T, c Card) {
	t.Helper()
	text, _ := c.Encode()
	if again, err := Parse(text); err != nil || !reflect.DeepEqual(again, c) {
		t.Errorf("%+v came back as %+v, %v", c, again, err)
	}
}

func FuzzParse(f *testing.F) {
	f.Add(sampleText)
	f.Add("> wickcard1\n> 000")
	f.Fuzz(func(t *testing.T, text string) {
		if c, err := Parse(text); err == nil {
			checkRoundTrip(t, c)
		}
	})
}

// FuzzUnpack reaches what lies behind the checksum.
func FuzzUnpack(f *testing.F) {
	raw, _ := cards.decode(sampleText[len(prefix):])
	f.Add(raw)
	f.Fuzz(func(t *testing.T, raw []byte) {
		if c, err := unpack(raw); err == nil {
			checkRoundTrip(t, c)
		}
	})
}

func FuzzAddress(f *testing.F) {
	f.Add(" Example.ORG:07465 ")
	f.Add("[::ffff:192.0.2.1]:1")
	f.Fuzz(func(t *testing.T, typed string) {
		clean, err := CleanAddress(typed)
		if err != nil {
			return
		}
		text, _ := Card{Network: "a", Addresses: []string{clean}}.Encode()
		if got, err := Parse(text); err != nil || got.Addresses[0] != clean {
			t.Errorf("%q came off a card as %q, %v", clean, got.Addresses, err)
		}
	})
}
