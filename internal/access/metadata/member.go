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

// memberIn seeks the member's names in all of a text, wherever they stand.
func (s *search) memberIn(content *io.SectionReader) {
	const piece, overlap = 64 << 10, 1 << 10
	if len(MemberNames()) == 0 {
		return
	}
	names, head := people.Named(MemberNames()...), readAt(content, 0, headSize)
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

// memberInName seeks the member's names in a file's path, which readers see.
func (s *search) memberInName(name string) {
	s.memberIn(io.NewSectionReader(strings.NewReader(name), 0, int64(len(name))))
}

// memberAmong seeks the member's names in the runs of text among other bytes, and so in tags that wick does not know.
func (s *search) memberAmong(data []byte) {
	const shortestRun = 8 // in bytes. Noise has shorter ones all over.
	if len(MemberNames()) == 0 {
		return
	}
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
