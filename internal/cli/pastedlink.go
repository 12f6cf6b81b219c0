package cli

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"regexp"
	"strings"

	"golang.org/x/text/unicode/norm"

	"lanternwick.org/wick/internal/access/browser"
	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/member/card"
	"lanternwick.org/wick/internal/member/home"
	"lanternwick.org/wick/internal/member/naming"
)

// A destination is the place in the mesh that a pasted text names.
type destination struct {
	host string // a full host name, never a nickname
	port string // "" if the text implies none
}

var (
	// meshHost matches a scheme, subdomains, the label before .wick, and a port.
	meshHost = regexp.MustCompile(`(?:([a-z]+)://(?:[^\s/@]+@)?)?((?:[a-z0-9-]+\.)*)([\pL\pN\pM-]+)\.wick(?:\.?:(\d+)|\b)`)
	// lineBreak matches what mail puts in where it folds a line, and what is left of that in a form's field of one line.
	lineBreak = regexp.MustCompile(`(?:=20)?=?[ \t]*[\r\n][\s>|]*|[\s>|]+`)
	// unescaped undoes what link checkers do when they wrap a link in one of their own.
	unescaped   = strings.NewReplacer("%3a", ":", "%2f", "/", "%2e", ".")
	schemePorts = map[string]string{"http": "80", "https": "443", "ssh": "22", "git": "9418", "rsync": "873", "gemini": "1965"}
)

// findDestination reads a host as members paste it: a host name or a link in whatever
// wraps it, a mesh IP address, a nickname or the name of one of their own blocks.
func findDestination(state *home.State, typed string) (destination, error) {
	text := unescaped.Replace(strings.ToLower(norm.NFKC.String(naming.Visible(strings.TrimSpace(card.FromHTML(typed))))))
	var failure error
	for _, reading := range []string{text, lineBreak.ReplaceAllString(text, "")} {
		found, err := findMeshHost(state, reading)
		if found.host != "" {
			return found, err
		}
		failure = cmp.Or(err, failure)
	}
	if failure != nil {
		return destination{}, failure
	}
	return findShortName(state, text)
}

// findMeshHost returns no host and no error if the text has nothing that ends in .wick.
func findMeshHost(state *home.State, text string) (found destination, failure error) {
	for _, match := range meshHost.FindAllStringSubmatch(text, -1) {
		scheme, subdomains, label, port := match[1], match[2], match[3], match[4]
		host, err := fullHost(state, label)
		switch {
		case err != nil:
			failure = fmt.Errorf("%s: %w", home.Redact(label+claim.Suffix), err)
		case found.host == "" || found.port == "" && strings.HasSuffix(found.host, host):
			found = destination{subdomains + host, cmp.Or(port, schemePorts[scheme])}
		case !strings.HasSuffix(found.host, host):
			return found, errors.New("the text holds two different links: paste only one")
		}
	}
	if found.host != "" {
		return found, nil
	}
	return found, failure
}

// fullHost resolves one label. Scripts without spaces, and joined lines, may have put other words before a host name.
func fullHost(state *home.State, label string) (string, error) {
	if browser.IsAlias(label + claim.Suffix) {
		return "", errors.New("that address stands in for a secret link, and works only in the browser that showed it: use the link that you were given")
	}
	host, err := expand(state, label)
	const bareLetters = 24
	for _, length := range []int{claim.LinkLetters, claim.ShortLinkLetters, bareLetters} {
		if err != nil && len(label) > length && (length != bareLetters || len(label) != claim.LinkLetters && len(label) != claim.ShortLinkLetters) {
			tail := label[len(label)-length:] + claim.Suffix
			if _, mistyped := claim.ParseLink(tail); mistyped == nil {
				host, err = tail, nil
			}
		}
	}
	return host, err
}

// expand returns the full host name for a name without .wick. It keeps subdomains, a nickname's too: one may choose the block's address.
func expand(state *home.State, name string) (string, error) {
	link, err := state.Resolve(name + claim.Suffix)
	if err != nil {
		return "", err
	}
	labels := strings.Split(strings.TrimSuffix(state.Expand(name+claim.Suffix), claim.Suffix), ".")
	return strings.Join(append(labels[:len(labels)-1], link.HostAs(state.Expand(name+claim.Suffix))), "."), nil
}

// findShortName reads the forms that lack .wick.
func findShortName(state *home.State, text string) (found destination, _ error) {
	name := strings.TrimRight(text, "./")
	if scheme, rest, isLink := strings.Cut(text, "://"); isLink {
		name, _, _ = strings.Cut(rest, "/")
		found.port = schemePorts[scheme]
	}
	if host, port, err := net.SplitHostPort(name); err == nil {
		name, found.port = host, port
	}
	ip, notIP := netip.ParseAddr(strings.Trim(name, "[]"))
	if address, inMesh := claim.AddressOf(ip); notIP == nil && inMesh {
		found.host = claim.HostLabel(claim.HostOf(ip.String())) + address.Host()
		return found, nil
	}
	host, err := expand(state, name)
	blockName, _ := naming.Clean("site", name) // no block's name is empty
	switch own := state.Block(blockName); {
	case err == nil:
		found.host = host
	case own != nil:
		found.host = own.Host()
	case errors.Is(err, claim.ErrHostTypo):
		return found, fmt.Errorf("%s: %w", home.Redact(name), err)
	default:
		return found, fmt.Errorf("%q is neither a link, which ends in %s, nor one of your nicknames", home.Redact(name), claim.Suffix)
	}
	return found, nil
}
