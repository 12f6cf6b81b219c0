package home

import (
	"fmt"
	"strings"
	"unicode"

	"golang.org/x/text/unicode/norm"
)

const maxName = 64

// CleanName returns the one spelling of a name that a member gave to a kind of thing.
// Names are safe to print and to paste into a shell.
func CleanName(kind, typed string) (string, error) {
	name := norm.NFKC.String(strings.ToLower(norm.NFKC.String(strings.TrimSpace(typed))))
	if name == "" || len(name) > maxName {
		return "", fmt.Errorf("a %s's name has 1 to %d characters", kind, maxName)
	}
	for i, r := range name {
		joins := strings.ContainsRune("-_.", r) && i < len(name)-1
		if !unicode.IsLetter(r) && !unicode.IsDigit(r) && (i == 0 || !unicode.IsMark(r) && !joins) {
			return "", fmt.Errorf("%q cannot be a %s's name: use letters and digits, joined by - _ or . if you like", typed, kind)
		}
	}
	return name, nil
}
