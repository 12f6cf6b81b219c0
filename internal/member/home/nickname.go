package home

import (
	"errors"
	"fmt"
	"regexp"
	"strings"
	"unicode/utf8"

	"golang.org/x/net/idna"

	"lanternwick.org/wick/internal/core/claim"
)

// Expand replaces the nickname in a host name with its link, and keeps the subdomains.
// It returns any other name unchanged.
func (s *State) Expand(host string) string {
	labels := strings.Split(strings.TrimSuffix(strings.TrimSpace(host), "."), ".")
	if _, err := claim.ParseLink(host); err == nil || errors.Is(err, claim.ErrNotMesh) {
		return host
	}
	name, _ := CleanNickname(labels[len(labels)-2]) // no nickname is empty
	nickname := find(s.Nicknames, func(n *Nickname) bool { return n.Name == name })
	if nickname == nil {
		return host
	}
	return strings.Join(append(labels[:len(labels)-2], nickname.Host), ".")
}

// CleanNickname returns the one spelling of a nickname, which is one DNS label in any
// script, and too short to be taken for a mistyped host name. Browsers send it as Punycode.
func CleanNickname(typed string) (string, error) {
	const longest, longestLabel = 20, 63
	name, err := idna.Lookup.ToUnicode(strings.TrimSuffix(strings.ToLower(strings.TrimSpace(typed)), claim.Suffix))
	if label, _ := idna.Lookup.ToASCII(name); err != nil && !oldNickname.MatchString(name) ||
		name == "" || strings.Contains(name, ".") || utf8.RuneCountInString(name) > longest || len(label) > longestLabel {
		return "", fmt.Errorf("%q cannot be a nickname, which is part of a web address: use up to %d letters and digits, joined by hyphens if you like", Redact(typed), longest)
	}
	return name, nil
}

// oldNickname matches stored nicknames, such as ab--c, that the rules for other scripts would refuse.
var oldNickname = regexp.MustCompile(`^[a-z0-9]([a-z0-9-]*[a-z0-9])?$`)
