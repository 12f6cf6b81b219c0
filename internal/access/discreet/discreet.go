// Package discreet keeps a reader's own names out of what a site is sent: the
// nicknames that the reader chose, and the secret links of other sites.
package discreet

import (
	"errors"
	"net/url"
	"regexp"
	"slices"
	"strings"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/web/message"
)

// Expand replaces the nickname in a host name with the link that it stands for.
// It returns any other name unchanged.
type Expand func(host string) string

// A Visit is a program's connection to one host.
type Visit struct {
	Typed  string // the host as the program named it
	Host   string // the same with no nickname in it
	expand Expand
}

// NewVisit begins a visit to the host that a program named.
// A nickname keeps its meaning throughout, since the program goes on saying it after it has been removed.
func NewVisit(typed string, expand Expand) Visit {
	v := Visit{typed, expand(typed), expand}
	if v.ByNickname() {
		nickname, link := siteOf(typed), strings.TrimPrefix(v.Host, subdomainsOf(typed))
		v.expand = func(host string) string {
			if siteOf(host) == nickname {
				return subdomainsOf(host) + link
			}
			return expand(host)
		}
	}
	return v
}

// Bare returns the same visit with no secret link in it, or in what it would put in place of a nickname.
func (v Visit) Bare() Visit {
	bare := func(host string) string {
		if link, err := claim.ParseLink(host); err == nil && !link.Bare() {
			return subdomainsOf(host) + link.Block.Host()
		}
		return host
	}
	return Visit{v.Typed, bare(v.Host), func(host string) string { return bare(v.expand(host)) }}
}

// subdomainsOf returns what stands before the last two labels of a name.
func subdomainsOf(host string) string {
	labels := strings.SplitAfter(strings.TrimSuffix(host, "."), ".")
	return strings.Join(labels[:max(len(labels)-2, 0)], "")
}

// TypedSite returns the site as the program named it, without subdomains.
func (v Visit) TypedSite() string { return siteOf(v.Typed) }

// ByNickname reports whether the program named the host by a nickname.
func (v Visit) ByNickname() bool {
	_, err := claim.ParseLink(v.Typed)
	return v.Host != v.Typed && err != nil
}

// Fields are the fields of an HTTP request in which programs put the names of hosts.
var Fields = []string{"Host", "Origin", "Referer", "Ping-From", "Ping-To", "Destination"}

// scripted are those of the Fields that a page's script can fill with any name.
var scripted = []string{"Ping-From", "Ping-To", "Destination"}

// Field returns what the site may be told of one of the Fields, or "" if nothing.
func (v Visit) Field(name, value string) string {
	address := &url.URL{Host: value}
	if name != "Host" {
		var err error
		if address, err = message.ParseAddress(value); err != nil {
			return ""
		}
	}
	// A page must not find out which of its guesses are nicknames, so all but that of this visit fare alike.
	_, notLink := claim.ParseLink(address.Hostname())
	if notLink != nil && !errors.Is(notLink, claim.ErrNotMesh) && slices.Contains(scripted, name) && siteOf(address.Hostname()) != siteOf(v.Typed) {
		return ""
	}
	host := v.expand(address.Hostname())
	switch {
	case host == "" || siteOf(host) == siteOf(v.Host):
		return strings.Replace(value, address.Hostname(), host, 1)
	case name == "Referer" || name == "Ping-From":
		return ""
	}
	// A site decides by Origin whether to trust a request, so another site keeps a name: its bare one.
	if link, err := claim.ParseLink(host); err == nil {
		return strings.Replace(value, address.Hostname(), link.Block.Host(), 1)
	}
	return value
}

var (
	// hostLike also finds a name in an address that has been percent-encoded, where an escape below 0x80 is no part of it.
	hostLike = regexp.MustCompile(`%(?:25)*[0-7][[:xdigit:]]|(?:[\pL\pM\pN_.-]|%[89a-fA-F][[:xdigit:]])+`)
	// echoed are the fields that repeat what a site has said. It would see which of its guesses came back changed.
	echoed = []string{"Authorization", "Cookie", "If-Match", "If-None-Match", "If-Range"}
)

// OtherField is a message.Edit for all but the Fields, such as WebDAV's If. It puts the link in the place of this
// visit's nickname, and touches no other: a page could find out which of its guesses are nicknames.
func (v Visit) OtherField(name, value string) (string, bool) {
	if !v.ByNickname() || slices.Contains(Fields, name) || slices.Contains(echoed, name) {
		return value, true
	}
	own := siteOf(v.Typed)
	return hostLike.ReplaceAllStringFunc(value, func(word string) string {
		if host, err := url.PathUnescape(word); err == nil && siteOf(host) == own {
			return v.expand(host)
		}
		return word
	}), true
}

// Back is a message.Edit that puts the name which the program knows into the site's answer.
func (v Visit) Back(name, value string) (string, bool) {
	if !v.ByNickname() {
		return value, true
	}
	// A nickname may stand for one of a block's addresses, and then cannot name the others.
	nickname := siteOf(v.Typed)
	subdomains := strings.TrimSuffix(strings.TrimSuffix(strings.ToLower(v.Typed), "."), nickname)
	told := strings.TrimPrefix(strings.ToLower(v.Host), subdomains)
	if name == "Set-Cookie" { // one for the whole block is for this address too
		value, _ = message.Rename(told, siteOf(told))(name, value)
		told = siteOf(told)
	}
	return message.Rename(told, nickname)(name, value)
}

// siteOf leaves subdomains out of a mesh name.
func siteOf(host string) string {
	name, inMesh := strings.CutSuffix(strings.TrimSuffix(strings.ToLower(host), "."), claim.Suffix)
	if !inMesh {
		return name
	}
	return name[strings.LastIndexByte(name, '.')+1:] + claim.Suffix
}
