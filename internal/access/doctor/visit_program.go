package doctor

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"lanternwick.org/wick/internal/member/home"
	"lanternwick.org/wick/internal/network"
)

const (
	tlsPort       = 443
	mostRedirects = 5
)

// An arrival is where a reader who opens a program comes to rest.
type arrival struct {
	status int // 0 if no answer came
	front  front
	loops  bool
	secure bool // the reader is sent on to https
}

func (a arrival) fails() bool { return a.status == 0 || a.status >= http.StatusBadRequest || a.loops }

// refusedBeside reports whether a name fares worse than another. A login or a missing page is better than a refusal of the name.
func (a arrival) refusedBeside(other arrival) bool {
	refusals := []int{0, http.StatusBadRequest, http.StatusForbidden, http.StatusMisdirectedRequest}
	isKnown := other.status == http.StatusUnauthorized || other.status == http.StatusNotFound
	return a.fails() && !other.fails() || slices.Contains(refusals, a.status) && isKnown
}

func (a arrival) String() string {
	switch {
	case a.loops:
		return "sends its readers round in a circle"
	case a.status == 0:
		return "gives its readers no answer"
	}
	return fmt.Sprintf("answers its readers with error %d", a.status)
}

func visitProgram(ctx context.Context, sockets network.Network, b home.Block, s home.Service) []Finding {
	if s.ShowLink || s.TellReader != "" || s.AfterHandshake { // its visits begin otherwise, or a GET changes something there
		return nil
	}
	kind, address, ownNames := "tcp", s.Target, []string{s.Target}
	if path, ok := s.Socket(); ok {
		kind, address, ownNames = "unix", path, []string{"localhost"}
	} else if _, port, err := net.SplitHostPort(s.Target); err == nil {
		ownNames = slices.Compact([]string{"localhost:" + port, s.Target, "127.0.0.1:" + port})
	}
	client := &http.Transport{DisableKeepAlives: true, DialContext: func(context.Context, string, string) (net.Conn, error) {
		return sockets.Dial(ctx, net.Dialer{}, kind, address)
	}}
	name := b.Address.Host()
	seen := arrive(ctx, client, name)
	remedy := fmt.Sprintf("Add %[1]s to the host names that it allows. If it has a setting for its own address, make that http://%[1]s/.", name)
	hasTLS := slices.ContainsFunc(b.Services, func(s home.Service) bool { return s.Port == tlsPort })
	switch {
	case seen.secure && !hasTLS:
		return []Finding{{Blocks, false, fmt.Sprintf("The program behind %s sends its readers on to https, which that site does not have.", b.Name), "Let it answer in plain HTTP, which the mesh encrypts. " + remedy}}
	case !seen.fails():
		findings := leadsOut(b.Name, seen.front.outside())
		for i := range findings {
			findings[i].Remedy = "If that is where the site used to be, the address may also tell who you are. " + remedy + " Put its styles and pictures into it."
		}
		return findings
	case slices.ContainsFunc(ownNames, func(own string) bool { return seen.refusedBeside(arrive(ctx, client, own)) }):
		return []Finding{{Blocks, false, fmt.Sprintf("The program behind %s %v, since they do not call it by its own name.", b.Name, seen), remedy}}
	}
	return nil // the router tells of a program that is off
}

// arrive opens a program under one name, and follows it for as long as it stays at that name.
func arrive(ctx context.Context, client *http.Transport, host string) (a arrival) {
	at := &url.URL{Scheme: "http", Host: host, Path: "/"}
	for range mostRedirects {
		a.status, a.front = askProgram(ctx, client, at)
		next, err := at.Parse(a.front.onward)
		if a.front.onward == "" || err != nil || !strings.EqualFold(next.Hostname(), at.Hostname()) {
			return a
		} else if reloads := a.status == http.StatusOK && next.RequestURI() == at.RequestURI(); reloads || next.Scheme != "http" {
			a.secure = next.Scheme == "https"
			return a
		}
		at, next.Host = next, host // the router mends a redirect that names the program's own port
	}
	a.loops = true
	return a
}

func askProgram(ctx context.Context, client *http.Transport, at *url.URL) (status int, f front) {
	request := &http.Request{Method: http.MethodGet, URL: at, Header: http.Header{"Accept": {"text/html"}}}
	answer, err := client.RoundTrip(request.WithContext(ctx))
	if err != nil {
		return 0, f
	}
	defer answer.Body.Close()
	if strings.HasPrefix(answer.Header.Get("Content-Type"), "text/html") {
		page, _ := io.ReadAll(io.LimitReader(answer.Body, mostFront)) // a part will do
		f = readFront(page)
	}
	moved := answer.Header.Get("Location")
	if refresh := refreshTo.FindStringSubmatch(answer.Header.Get("Refresh")); moved == "" && refresh != nil {
		moved = refresh[1]
	}
	if moved != "" { // readers never see such an answer's page
		f = front{parts: []string{moved}, onward: moved}
	}
	return answer.StatusCode, f
}
