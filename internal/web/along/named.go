package along

import (
	"bytes"
	"net/url"
	"regexp"
	"slices"
	"strings"

	"golang.org/x/net/html"
)

// Named has the addresses within its own site that a page names, each without its host.
type Named struct {
	// Sure are those that a browser loads with the page: styles and scripts first, since nothing shows without them.
	Sure []*url.URL
	// Perhaps are those that it loads only for some screens, or once they are in view. They are worth a 304, and no body.
	Perhaps []*url.URL
}

// InPage reads HTML whose address has no host.
func InPage(at *url.URL, page []byte) (n Named) {
	var blocking, pictures, perhaps []string
	var base string
	within := 0 // elements whose pictures a browser may pass over
	for z := html.NewTokenizer(bytes.NewReader(page)); z.Next() != html.ErrorToken; {
		t := z.Token()
		has := func(name string) string {
			if i := slices.IndexFunc(t.Attr, func(a html.Attribute) bool { return a.Key == name }); i >= 0 {
				return t.Attr[i].Val
			}
			return ""
		}
		switch rel := strings.ToLower(has("rel")); {
		case t.Type == html.TextToken, t.Type == html.CommentToken:
		case t.Data == "picture" || t.Data == "template":
			if t.Type == html.EndTagToken {
				within = max(within-1, 0)
			} else {
				within++
			}
		case t.Data == "base" && base == "":
			base = has("href")
		case t.Data == "link" && (rel == "stylesheet" || rel == "preload" || rel == "modulepreload") && within == 0:
			blocking = append(blocking, has("href"))
		case t.Data == "link" && strings.HasSuffix(rel, "icon"):
			perhaps = append(perhaps, has("href"))
		case t.Data == "script" && within == 0:
			blocking = append(blocking, has("src"))
		case t.Data == "img" && within == 0 && has("srcset") == "" && !strings.EqualFold(has("loading"), "lazy"):
			pictures = append(pictures, has("src"))
		case t.Data == "img" || t.Data == "source" && has("srcset") != "":
			perhaps = append(perhaps, has("src"))
			for choice := range strings.SplitSeq(has("srcset"), ",") {
				address, _, _ := strings.Cut(strings.TrimSpace(choice), " ")
				perhaps = append(perhaps, address)
			}
		}
	}
	at, err := at.Parse(strings.TrimSpace(base))
	if err != nil {
		return n
	}
	return Named{resolved(at, append(blocking, pictures...)), resolved(at, perhaps)}
}

var inStyle = regexp.MustCompile(`(?:url\(\s*['"]?|@import\s*['"])([^'")\s]+)`)

// InStyle returns what a style sheet names. A browser loads little of that: the fonts of a manual's style may have a megabyte.
func InStyle(at *url.URL, style []byte) []*url.URL {
	var addresses []string
	for _, match := range inStyle.FindAllSubmatch(style, MostParts) {
		addresses = append(addresses, string(match[1]))
	}
	return resolved(at, addresses)
}

// resolved leaves out other sites, and the paths that wick keeps for itself.
func resolved(at *url.URL, addresses []string) (all []*url.URL) {
	for _, address := range addresses {
		address, _, _ = strings.Cut(strings.TrimSpace(address), "#")
		u, err := at.Parse(address)
		if err == nil && address != "" && u.Scheme+u.Host == "" && !strings.HasPrefix(u.Path, "/.wick/") && len(u.RequestURI()) <= LongestTarget {
			all = append(all, u)
		}
	}
	return all
}
