package doctor

import (
	"bytes"
	"context"
	"fmt"
	"net/url"
	"regexp"
	"slices"
	"strings"

	"golang.org/x/net/html"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/member/home"
	"lanternwick.org/wick/internal/member/naming"
	"lanternwick.org/wick/internal/network"
)

// A site that was made for another place may fail for every reader while its router is well. A look at its front page finds that.
// The look stays on this machine, so it needs no friend, and shows the mesh nothing.

const (
	webPort   = 80
	mostFront = 1 << 20
	mostNamed = 5
)

// Visit returns what would fail on the front page of a block. It finds nothing if that does not come soon.
func Visit(ctx context.Context, sockets network.Network, b home.Block) []Finding {
	at := slices.IndexFunc(b.Services, func(s home.Service) bool { return s.Port == webPort && s.Host == 0 && !s.UDP && !s.Raw })
	if at < 0 || b.Standing != home.Held {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, targetWait)
	defer cancel()
	found := make(chan []Finding, 1)
	go func() { // a disk may hang
		if s := b.Services[at]; s.Target == "" {
			found <- visitFolder(b.Name, s.Folder)
		} else {
			found <- visitProgram(ctx, sockets, b, s)
		}
	}()
	select {
	case findings := <-found:
		return findings
	case <-ctx.Done():
		return nil
	}
}

// A front is the addresses on a front page: of its links, and of the parts and the own address that it takes from elsewhere.
type front struct {
	links, parts []string
	onward       string // to which it sends its reader
	based        bool   // its addresses start from another than its own
}

var refreshTo = regexp.MustCompile(`(?i)url\s*=\s*['"]?([^'"]*)`)

func readFront(page []byte) (f front) {
	for z := html.NewTokenizer(bytes.NewReader(page)); z.Next() != html.ErrorToken; {
		tag, has := z.Token(), map[string]string{}
		for _, a := range tag.Attr {
			has[a.Key] = strings.TrimSpace(a.Val)
		}
		switch rel, refresh := strings.ToLower(has["rel"]), refreshTo.FindStringSubmatch(has["content"]); {
		case tag.Data == "a" && has["href"] != "" && has["href"][0] != '#':
			f.links = append(f.links, has["href"])
		case tag.Data == "base", tag.Data == "link" && (rel == "stylesheet" || rel == "canonical"):
			f.parts, f.based = append(f.parts, has["href"]), f.based || tag.Data == "base" && strings.Trim(has["href"], "./") != ""
		case strings.EqualFold(has["http-equiv"], "refresh") && refresh != nil:
			f.parts, f.onward = append(f.parts, refresh[1]), refresh[1]
		case has["src"] != "":
			f.parts = append(f.parts, has["src"])
		}
	}
	return f
}

// outside returns the hosts beyond the mesh to which the page leads. Those of links count only if no link stays inside.
func (f front) outside() (hosts []string) {
	addresses := f.parts
	if !slices.ContainsFunc(f.links, func(link string) bool { return outsideHost(link) == "" }) {
		addresses = slices.Concat(f.parts, f.links)
	}
	for _, address := range addresses {
		if host := outsideHost(address); host != "" {
			hosts = append(hosts, host)
		}
	}
	return hosts
}

func leadsOut(site string, hosts []string) []Finding {
	if len(hosts) == 0 {
		return nil
	}
	return []Finding{{
		Blocks, false,
		fmt.Sprintf("The front page of %s leads out of the mesh, where its readers cannot follow: to %s.", site, someOf(hosts)),
		`If that is where the site used to be, the address may also tell who you are. Build the site again with "/" as its address, and put its styles and pictures into it.`,
	}}
}

func someOf(names []string) string {
	names = slices.Compact(slices.Sorted(slices.Values(names)))
	if len(names) > mostNamed {
		names = append(names[:mostNamed], "and more")
	}
	return strings.Join(names, ", ")
}

// outsideHost returns "" for an address in the mesh, and for one with no host.
func outsideHost(address string) string {
	parsed, err := url.Parse(address)
	if err != nil || strings.HasSuffix(strings.ToLower(parsed.Hostname()), claim.Suffix) {
		return ""
	}
	return naming.Printable(strings.ToLower(parsed.Host))
}
