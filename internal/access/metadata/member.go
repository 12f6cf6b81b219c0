package metadata

import (
	"bytes"
	"io"
	"os/user"
	"slices"
	"strings"
	"sync"
	"unicode"
	"unicode/utf8"

	"lanternwick.org/wick/internal/access/people"
)

// MemberNames are all that wick knows of the member's names: the full name of her account on this computer, if that has one.
// What Find answers depends on them.
var MemberNames = sync.OnceValue(func() []string {
	if account, err := user.Current(); err == nil && isFullName(account.Name) {
		return []string{account.Name}
	}
	return nil
})

// isFullName is false for "root", "pi" and "Debian User", which would hold back texts that name nobody.
func isFullName(name string) bool {
	words := strings.Fields(name)
	first, _ := utf8.DecodeRuneInString(name)
	isRole := func(word string) bool {
		return slices.Contains([]string{"user", "account", "admin", "administrator", "service", "router", "wick"}, strings.ToLower(word))
	}
	return (len(words) > 1 || unicode.Is(unicode.Lo, first)) && !slices.ContainsFunc(words, isRole)
}

func (s *search) memberNames() *people.Names {
	if s.member == nil {
		s.member = people.Named(MemberNames()...)
	}
	return s.member
}

// memberIn seeks the member's names in all of a text, wherever they stand.
func (s *search) memberIn(content *io.SectionReader) {
	const piece, overlap = 64 << 10, 1 << 10
	if len(MemberNames()) == 0 {
		return
	}
	names, head := s.memberNames(), readAt(content, 0, headSize)
	var mark []byte
	if has(head, 0, "\xff\xfe", "\xfe\xff") {
		mark = head[:2]
	}
	for at := int64(0); at < content.Size(); at += piece {
		for text := range readings(decode(slices.Concat(mark, readAt(content, at, piece+overlap))), has(head, 0, `{\rtf`)) {
			if found := names.In(people.Plain(text)); found != nil {
				s.author(found[0].Name)
				return
			}
		}
	}
}

func (s *search) memberInText(text string) {
	s.memberIn(io.NewSectionReader(strings.NewReader(text), 0, int64(len(text))))
}

// memberInRemark takes even one word of the member's names for her, in a text that no page shows.
func (s *search) memberInRemark(text []byte) {
	if len(MemberNames()) == 0 {
		return
	}
	plain := people.Plain(textOf(text))
	for _, place := range s.memberNames().PartsIn(plain) {
		word := plain[place.From:place.To]
		first, _ := utf8.DecodeRuneInString(word)
		isOrdinary := labels()[strings.ToLower(word)] || unicode.IsLower(first) && utf8.RuneCountInString(word) < shortestSurname
		if !isOrdinary && !place.IsAmongSigns(plain) && people.Named(word).PartsIn(place.Name) != nil { // and not Pager for Page
			s.perhaps(place.Name)
		}
	}
}

// shortestSurname is the length from which a word in small letters counts. Shorter names, such as Will or Page, are too often words.
const shortestSurname = 6

// memberSpelt seeks the very bytes of a name beyond ASCII in each encoding, since nothing marks such a text among other bytes.
func (s *search) memberSpelt(data []byte) {
	const shortest = 6 // in bytes. Noise has shorter ones by chance.
	for _, name := range MemberNames() {
		for _, form := range slices.Compact([]string{name, strings.ReplaceAll(name, " ", "")}) {
			for _, e := range slices.Concat(encodings, wideEncodings) {
				if spelt, err := e.NewEncoder().String(form); err == nil && spelt != form && len(spelt) >= shortest && bytes.Contains(data, []byte(spelt)) {
					s.author(name)
				}
			}
		}
	}
}

// memberAmong seeks the member's names in the runs of text among other bytes, and so in tags that wick does not know.
func (s *search) memberAmong(data []byte) {
	const shortestRun = 8 // in bytes. Noise has shorter ones all over.
	if len(MemberNames()) == 0 {
		return
	}
	s.memberSpelt(data)
	var runs []byte
	for start, at := 0, 0; at <= len(data); {
		r, size := utf8.DecodeRune(data[at:])
		isWide := r == 0 && at > 0 && data[at-1] != 0 // the second byte of a letter in UTF-16
		if at += max(size, 1); r != utf8.RuneError && r >= ' ' {
			runs = utf8.AppendRune(runs, r)
		} else if !isWide {
			if len(runs)-start < shortestRun {
				runs = runs[:start]
			} else {
				runs = append(runs, '!')
			}
			start = len(runs)
		}
	}
	s.memberIn(io.NewSectionReader(bytes.NewReader(runs), 0, int64(len(runs))))
}
