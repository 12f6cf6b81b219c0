package config

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"net"
	"slices"
	"strings"
)

// Friends keep each setting's value, and give it back to an old disk. This file says what they keep, and what that disk does meanwhile.

// somePassword is all that friends keep of a password, since whoever has an old disk can read their copy.
const somePassword = "PASSWORD"

func (s Setting) isPassword(c *Config) bool { return s.field(c) == any(&c.ProxyPassword) }

// Shown returns a setting's value as the member would type it. Of a password it only says that there is one.
func (s Setting) Shown(c Config) string {
	switch field := s.field(&c).(type) {
	case *[]string:
		return strings.Join(*field, ",")
	case *string:
		if s.isPassword(&c) && *field != "" {
			return somePassword
		}
		return *field
	default:
		return strings.TrimPrefix(s.Line(c), s.Name+" = ")
	}
}

// Fingerprint tells one password from another, and must not leave the disk. It is empty for any other value.
func (s Setting) Fingerprint(c Config) string {
	if !s.isPassword(&c) || c.ProxyPassword == "" {
		return ""
	}
	sum := sha256.Sum256([]byte(c.ProxyPassword))
	return hex.EncodeToString(sum[:8])
}

// Restricted returns the settings that hold without the member's word, given the Shown value of a later disk.
// They let nobody in and lift no cap. A random password stands in for a later one.
func (s Setting) Restricted(here Config, value string) Config {
	later := here
	if s.isPassword(&here) && value == somePassword {
		value = rand.Text()
	}
	if s.Assign(&later, value) == nil {
		s.meanwhile(&here, later)
	}
	return here
}

// lowerCap takes zero for no cap.
func lowerCap(here, later float64) float64 {
	if here == 0 || later != 0 && later < here {
		return later
	}
	return here
}

// narrowerLocal is for a port that "" turns off. Of two different addresses that other machines can reach, neither holds.
func narrowerLocal(here, later string) string {
	switch {
	case here == later || here == "" || IsLoopback(here) && later != "":
		return here
	case IsLoopback(later):
		return later
	}
	return ""
}

// narrowerListen is for the tunnels' port, which cannot be turned off.
func narrowerListen(here, later string) string {
	everywhere := func(address string) bool {
		host, _, _ := net.SplitHostPort(address)
		return host == "" || net.ParseIP(host).IsUnspecified()
	}
	if everywhere(here) && !everywhere(later) && CanBindHost(later) || IsLoopback(later) && !IsLoopback(here) {
		return later
	}
	return here
}

// laterUnlessEmpty is for a list that allows everything if it is empty.
func laterUnlessEmpty(here, later []string) []string {
	if len(later) == 0 {
		return here
	}
	return later
}

// fewerFriends returns those who are on both lists, if any are.
func fewerFriends(here, later []string) []string {
	both := slices.DeleteFunc(slices.Clone(later), func(name string) bool { return !slices.Contains(here, name) })
	return laterUnlessEmpty(laterUnlessEmpty(here, later), both)
}
