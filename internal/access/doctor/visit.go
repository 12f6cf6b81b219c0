package doctor

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"maps"
	"net"
	"net/http"
	"net/url"
	"os"
	"slices"
	"strings"

	"golang.org/x/net/html"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/disk"
	"lanternwick.org/wick/internal/member/home"
	"lanternwick.org/wick/internal/member/naming"
	"lanternwick.org/wick/internal/network"
)

// A site that was made for another place may fail for every reader while its router is well. A look at its front page finds that.
// The look stays on this machine, so it needs no friend, and shows the mesh nothing.

const (
	webPort   = 80
	mostFront = 1 << 20
	mostHosts = 5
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
			found <- leadsOut(b.Name, frontOfFolder(s))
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

func frontOfFolder(s home.Service) []byte {
	root, err := os.OpenRoot(s.Folder) // which an inbox and a single file lack
	if err != nil {
		return nil
	}
	defer root.Close()
	for _, name := range []string{"index.html", "index.htm"} {
		if info, err := root.Stat(name); err == nil && disk.IsFile(info) && info.Size() <= mostFront {
			page, _ := root.ReadFile(name) // the router tells of a file that cannot be read
			return page
		}
	}
	return nil
}

func visitProgram(ctx context.Context, sockets network.Network, b home.Block, s home.Service) []Finding {
	if s.ShowLink || s.TellReader != "" || s.AfterHandshake { // its visits begin otherwise, or a GET changes something there
		return nil
	}
	kind, address, ownName := "tcp", s.Target, s.Target
	if path, ok := s.Socket(); ok {
		kind, address, ownName = "unix", path, "localhost"
	}
	client := &http.Transport{DisableKeepAlives: true, DialContext: func(context.Context, string, string) (net.Conn, error) {
		return sockets.Dial(ctx, net.Dialer{}, kind, address)
	}}
	get := func(host string) (status int, page []byte) {
		request := &http.Request{Method: http.MethodGet, URL: &url.URL{Scheme: "http", Host: host, Path: "/"}, Header: http.Header{"Accept": {"text/html"}}}
		answer, err := client.RoundTrip(request.WithContext(ctx))
		if err != nil {
			return 0, nil // the router tells of a program that is off
		}
		defer answer.Body.Close()
		if strings.HasPrefix(answer.Header.Get("Content-Type"), "text/html") {
			page, _ = io.ReadAll(io.LimitReader(answer.Body, mostFront)) // a part will do
		}
		return answer.StatusCode, page
	}
	status, page := get(b.Address.Host())
	if status < http.StatusBadRequest {
		return leadsOut(b.Name, page)
	} else if own, _ := get(ownName); own == 0 || own >= http.StatusBadRequest {
		return nil
	}
	return []Finding{{
		Blocks, false, fmt.Sprintf("The program behind %s answers its readers with error %d, since they do not call it by its own name.", b.Name, status),
		fmt.Sprintf("Add %s to the host names that it allows.", b.Address.Host()),
	}}
}

// leadsOut names the hosts outside the mesh from which a page takes its parts or its own address. It names those of links only if no link stays inside.
func leadsOut(site string, page []byte) []Finding {
	parts, links := map[string]bool{}, map[string]bool{}
	for z := html.NewTokenizer(bytes.NewReader(page)); z.Next() != html.ErrorToken; {
		tag, has := z.Token(), map[string]string{}
		for _, a := range tag.Attr {
			has[a.Key] = strings.TrimSpace(a.Val)
		}
		switch rel := strings.ToLower(has["rel"]); {
		case tag.Data == "a" && has["href"] != "" && has["href"][0] != '#':
			links[outsideHost(has["href"])] = true
		case tag.Data == "base", tag.Data == "link" && (rel == "stylesheet" || rel == "canonical"):
			parts[outsideHost(has["href"])] = true
		default:
			parts[outsideHost(has["src"])] = true
		}
	}
	if !links[""] {
		maps.Copy(parts, links)
	}
	if delete(parts, ""); len(parts) == 0 {
		return nil
	}
	hosts := slices.Sorted(maps.Keys(parts))
	return []Finding{{
		Blocks, false,
		fmt.Sprintf("The front page of %s leads out of the mesh, where its readers cannot follow: to %s.", site, strings.Join(hosts[:min(len(hosts), mostHosts)], ", ")),
		`If that is where the site used to be, the address may also tell who you are. Build the site again with "/" as its address, and put its styles and pictures into it.`,
	}}
}

// outsideHost returns "" for an address in the mesh, and for one with no host.
func outsideHost(address string) string {
	parsed, err := url.Parse(address)
	if err != nil || strings.HasSuffix(strings.ToLower(parsed.Hostname()), claim.Suffix) {
		return ""
	}
	return naming.Printable(strings.ToLower(parsed.Host))
}
