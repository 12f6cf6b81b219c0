// Package naming has the rules for the names that a member gives to friends, blocks and readers.
package naming

import (
	"fmt"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/unicode/norm"

	"lanternwick.org/wick/internal/member/card"
)

const (
	maxName = 64
	// punctuation leaves out what separates a name from the rest of a list, an address or a path.
	punctuation = " -_.'&()+#@!?"
)

var (
	apostrophes = strings.NewReplacer("’", "'", "‘", "'")
	// plainName matches the names that a shell leaves alone, and that a network may have.
	plainName = regexp.MustCompile(`^[\pL\p{Nd}]([\pL\p{Nd}\pM_.-]*[\pL\p{Nd}\pM])?$`)
	notInWord = regexp.MustCompile(`[^\pL\p{Nd}\pM_.-]+`)
)

// Visible drops the characters that have no shape, which editors and chat programs slip into text.
func Visible(text string) string {
	return strings.Map(func(r rune) rune {
		if unicode.Is(unicode.Cf, r) {
			return -1
		}
		return r
	}, text)
}

// fold gives one spelling to all the ways of typing a name.
func fold(typed string) string {
	name := norm.NFKC.String(strings.ToLower(norm.NFKC.String(Visible(typed))))
	return apostrophes.Replace(strings.Join(strings.Fields(name), " "))
}

// Among reports whether a person's name is one of some, whatever the case and spacing.
func Among(names []string, name string) bool {
	return slices.ContainsFunc(names, func(other string) bool { return other == name || fold(other) == fold(name) })
}

// Clean returns the one spelling of a name that a member gave to a kind of thing. Names are safe to print.
func Clean(kind, typed string) (string, error) {
	name := fold(typed)
	if err := Check(kind, name); err != nil {
		return "", err
	}
	return name, nil
}

// Check checks a name that is already spelt as it is stored.
func Check(kind, name string) error {
	if name == "" || utf8.RuneCountInString(name) > maxName {
		return fmt.Errorf("a %s's name has 1 to %d characters", kind, maxName)
	}
	inWord := func(r rune) bool { return r != utf8.RuneError && unicode.In(r, unicode.L, unicode.Nd, unicode.So) }
	stray := func(r rune) bool {
		return !inWord(r) && !unicode.IsMark(r) && (r < utf8.RuneSelf || !unicode.In(r, unicode.P, unicode.Sk)) && !strings.ContainsRune(punctuation, r)
	}
	if name[0] == '-' || !strings.ContainsFunc(name, inWord) || strings.ContainsFunc(name, stray) {
		return fmt.Errorf("%q cannot be a %s's name: use letters, digits, spaces and %s, and do not start with -", name, kind, punctuation[1:])
	}
	return nil
}

// After makes a block's name that is easy to type from that of any folder or file.
func After(path string) string {
	words := notInWord.ReplaceAllString(strings.ReplaceAll(fold(filepath.Base(path)), "'", ""), "-")
	name := strings.Trim(Shorten(words, maxName), punctuation)
	if Check("block", name) != nil {
		return "site"
	}
	return name
}

// Shorten returns the first letters of a name.
func Shorten(name string, most int) string {
	letters := []rune(name)
	return string(letters[:min(most, len(letters))])
}

// Unused returns wanted, with a number added if it is taken.
func Unused(wanted string, taken func(string) bool) string {
	name := wanted
	for n := 2; taken(name); n++ {
		name = fmt.Sprintf("%s-%d", Shorten(wanted, maxName-8), n)
	}
	return name
}

// Printable returns a name or a path as it is, unless it could disturb a terminal or be misread. It is then quoted as in Go.
func Printable(name string) string {
	plain := name
	if runtime.GOOS == "windows" {
		plain = filepath.ToSlash(name)
	}
	if quoted := strconv.QuoteToGraphic(plain); quoted[1:len(quoted)-1] != plain {
		return strconv.QuoteToGraphic(name)
	}
	return name
}

// Quote returns a name as it must be typed into a shell.
func Quote(name string) string {
	if plainName.MatchString(name) {
		return name
	} else if runtime.GOOS == "windows" {
		// cmd keeps single quotes. Backslashes stand for themselves, except before a quote.
		return `"` + strings.ReplaceAll(name, `"`, `""`) + name[len(strings.TrimRight(name, `\`)):] + `"`
	}
	return "'" + strings.ReplaceAll(name, "'", `'\''`) + "'"
}

// CleanNetwork is Clean for a network, whose name goes on cards.
func CleanNetwork(typed string) (string, error) {
	name, err := Clean("network", typed)
	if err != nil || len(name) > card.MaxNetwork || !plainName.MatchString(name) {
		return "", fmt.Errorf("%q cannot be a network's name: use up to %d letters and digits, joined by - _ or . if you like", typed, card.MaxNetwork)
	}
	return name, nil
}
