package metadata

import (
	"bytes"
	"net/netip"
	"net/url"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/net/html"

	"lanternwick.org/wick/internal/core/claim"
)

// A site that was made for the open web says where it stood, in places that no reader is shown. That address often names its owner.
// It counts as a name, so that one agreement lets it through in all files.

// ownAddresses each have a mark, and a pattern for what follows it with the address as its first group.
// They are for a sitemap, robots.txt, a feed in JSON and a page that a browser has saved.
var ownAddresses = []mark{
	{"<loc>", lazily(`\A\s*(?:<!\[CDATA\[)?([^<\s]+)`)},
	{"Sitemap:", lazily(`\A[ \t]*(\S+\.xml)`)},
	{`"home_page_url"`, lazily(`\A\s*:\s*"([^"]+)`)},
	{"saved from url=", lazily(`\A\(\d+\)(\S+)`)},
	{"<channel>", lazily(`\A(?:\s*<title>[^<]*</title>)?(?:\s*<(?:description>[^<]*</description|atom:link[^>]*)>)*\s*<link>\s*([^<\s]+)`)},
}

// placeholders are the hosts that generators and their examples are set to.
var placeholders = []string{"localhost", "example.org", "example.com", "example.net", strings.TrimPrefix(claim.Suffix, ".")}

func (s *search) formerAddresses(name string, text []byte) {
	if path.Base(filepath.ToSlash(name)) == "CNAME" {
		s.formerAddress("//" + string(bytes.TrimSpace(text[:min(len(text), headSize)])))
	}
	for _, m := range ownAddresses {
		finds := 0
		for rest := range after(text, m.name) {
			if finds++; finds > maxFinds {
				break
			} else if found := m.then().FindSubmatch(rest[:min(len(rest), valueReach)]); found != nil {
				s.formerAddress(strings.ReplaceAll(html.UnescapeString(string(found[1])), `\/`, "/"))
			}
		}
	}
}

// formerInTag reads the tags by which a page or a feed gives its own address.
func (s *search) formerInTag(tag string, attributes map[string]string) {
	switch kind := strings.ToLower(attributes["rel"] + attributes["property"] + attributes["name"]); {
	case tag == "base", strings.HasSuffix(tag, "link") && (kind == "canonical" || kind == "self"):
		s.formerAddress(attributes["href"])
	case tag == "meta" && (kind == "og:url" || kind == "twitter:url"):
		s.formerAddress(attributes["content"])
	}
}

func (s *search) formerAddress(address string) {
	parsed, err := url.Parse(strings.TrimSpace(address))
	if err != nil {
		return
	}
	host := strings.TrimSuffix(strings.ToLower(parsed.Hostname()), ".")
	number, _ := netip.ParseAddr(host) // most hosts are none
	isPlaceholder := slices.ContainsFunc(placeholders, func(p string) bool { return strings.HasSuffix("."+host, "."+p) })
	if host != "" && !isPlaceholder && !number.IsLoopback() && !number.IsUnspecified() {
		s.Former = true
		s.name(host)
	}
}

// programEndings are those of the files that a web server runs, and never shows.
var programEndings = lazily(`\A\.(?:php\d?|phtml|inc|aspx?|jsp|cgi)\z`)

// program notices the source of a page that was meant to be run, which may have the passwords of its site.
func (s *search) program(name, extension string, text []byte) {
	isRun := programEndings().MatchString(extension) || strings.Contains(strings.ToLower(path.Base(filepath.ToSlash(name))), ".php.") // an editor's copy
	hasCode := has(text, 0, "#!") || slices.ContainsFunc([]string{"<?php", "<?PHP", "<?=", "<? ", "<?\n", "<%"}, func(start string) bool { return bytes.Contains(text, []byte(start)) })
	s.Program = s.Program || isRun && hasCode
}
