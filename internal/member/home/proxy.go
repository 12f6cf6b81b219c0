package home

import (
	"errors"
	"fmt"
	"strings"
	"unicode/utf8"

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

// CheckProxy refuses a proxy that other machines could use without a password.
// Loading the configuration does not call it: such a router must still start, for its friends.
func (c Config) CheckProxy() error {
	if c.Proxy == "" || IsLoopback(c.Proxy) || c.ProxyPassword != "" {
		return nil
	}
	return fmt.Errorf("a proxy at %s is open to other machines, so it needs a password: "+
		"run \"wick set proxy_password PASSWORD\", or keep the proxy on 127.0.0.1", c.Proxy)
}

// checkPassword allows what SOCKS5 can carry. Guesses are not slowed down, so a short one is no password.
func checkPassword(password string) error {
	const fewest, mostBytes = 10, 255
	if password != "" && utf8.RuneCountInString(password) < fewest || len(password) > mostBytes {
		return errors.New("use 10 to 255 characters")
	}
	return nil
}
