package pdftext

import (
	"encoding/hex"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
)

// A font may give only the names of its shapes. Names of people are compared without accents, so those are dropped here.

var (
	accented = sync.OnceValue(func() *regexp.Regexp {
		return regexp.MustCompile(`\A([A-Za-z]|AE|ae|OE|oe|IJ|ij|ff|fi|fl|ffi|ffl)` +
			`(?:acute|grave|circumflex|dieresis|tilde|ring|cedilla|caron|breve|macron|ogonek|dot|dotaccent|slash|croat|bar|hungarumlaut|commaaccent|small)?\z`)
	})
	// sign is a name that is a word, such as parenleftbig. One with digits, such as g23, says nothing.
	sign = sync.OnceValue(func() *regexp.Regexp { return regexp.MustCompile(`\A[A-Za-z]{3,}\d?\z`) })

	digits = strings.Fields("zero one two three four five six seven eight nine")
	greek  = strings.Fields("alpha beta gamma delta epsilon zeta eta theta iota kappa lambda mu nu xi omicron pi rho sigma1 sigma tau upsilon phi chi psi omega")
	others = map[string]string{
		"space": " ", "hyphen": "-", "period": ".", "comma": ",", "slash": "/", "colon": ":", "quoteright": "'", "underscore": "_", "at": "@",
		"germandbls": "ß", "dotlessi": "i", "dotlessj": "j", "eth": "ð", "Eth": "Ð", "thorn": "þ", "Thorn": "Þ",
	}
	// cyrillic is in the order of the names from afii10017 on, and again from afii10065 on.
	cyrillic = []rune("абвгдеёжзийклмнопрстуфхцчшщъыьэюяґђѓєѕіїјљњћќў")
)

// lettersOf returns "" for a name that says nothing.
func lettersOf(shape string) string {
	shape, _, _ = strings.Cut(shape, ".")
	if first, rest, isLigature := strings.Cut(shape, "_"); isLigature && len(shape) < 32 {
		return lettersOf(first) + lettersOf(rest)
	} else if letter := accented().FindStringSubmatch(shape); letter != nil {
		return letter[1]
	} else if at := slices.Index(digits, strings.TrimSuffix(shape, "oldstyle")); at >= 0 {
		return strconv.Itoa(at)
	} else if at := slices.Index(greek, strings.TrimSuffix(strings.ToLower(shape), "tonos")); at >= 0 {
		return string('α' + rune(at))
	} else if spelt, err := hex.DecodeString(strings.TrimPrefix(strings.TrimPrefix(shape, "u"), "ni")); err == nil && strings.HasPrefix(shape, "u") && len(spelt) >= 2 {
		letters, _ := utf16.NewDecoder().Bytes(spelt) // it replaces what it cannot read
		return string(letters)
	} else if at, err := strconv.Atoi(strings.TrimPrefix(shape, "afii")); err == nil && at >= 10017 && at < 10113 && (at-10017)%48 < len(cyrillic) {
		return string(cyrillic[(at-10017)%48])
	} else if others[shape] != "" || !sign().MatchString(shape) {
		return others[shape]
	}
	return "*"
}

// isNumberOf reports whether a shape is only named after its code, which leaves the font's encoding as it is.
func isNumberOf(shape string, code int) bool {
	return shape == "a"+strconv.Itoa(code) || shape == strconv.Itoa(code)
}
