package gateway

import (
	"cmp"
	"encoding/xml"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"testing"
	"time"
	"unicode/utf16"

	"lanternwick.org/wick/internal/harness/long"
)

// A quirky gateway keeps a table of ports, and departs from the specification as its fields say.
type quirky struct {
	leaseCode, renewalCode int // with which it refuses a lease that ends, or a port that it passes already
	noLookUp, noReasons    bool
	spell                  func(string) string
	ports                  map[string]string // the machine for each transport and port
}

func (q *quirky) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if r.Method == http.MethodGet {
		fmt.Fprint(w, q.spell("<root><device><friendlyName>Box</friendlyName><serviceList><service><serviceType>"+services[1]+
			"</serviceType><controlURL>/control</controlURL></service></serviceList></device></root>"))
		return
	}
	var envelope struct {
		Body struct {
			Action struct {
				XMLName                                                           xml.Name
				NewProtocol, NewExternalPort, NewInternalClient, NewLeaseDuration string
			} `xml:",any"`
		}
	}
	_ = xml.NewDecoder(r.Body).Decode(&envelope)
	asked, code, body := envelope.Body.Action, 0, ""
	port := asked.NewProtocol + asked.NewExternalPort
	switch client, taken := q.ports[port]; asked.XMLName.Local {
	case "GetExternalIPAddress":
		body = "<NewExternalIPAddress>198.51.100.7</NewExternalIPAddress>"
	case "DeletePortMapping":
		delete(q.ports, port)
	case "GetSpecificPortMappingEntry":
		if body = "<NewInternalClient>" + client + "</NewInternalClient><NewInternalPort>7465</NewInternalPort>"; q.noLookUp || !taken {
			code = 401
		}
	case "AddPortMapping":
		if taken && client != asked.NewInternalClient {
			code = 718
		} else if taken {
			code = q.renewalCode
		}
		if asked.NewLeaseDuration != "0" {
			code = cmp.Or(q.leaseCode, code)
		}
		if code == 0 {
			q.ports[port] = asked.NewInternalClient
		}
	}
	if body = "<r>" + body + "</r>"; code != 0 {
		body = fmt.Sprintf("<s:Fault><detail><UPnPError><errorCode>%d</errorCode></UPnPError></detail></s:Fault>", code)
		if w.WriteHeader(http.StatusInternalServerError); q.noReasons {
			return
		}
	}
	fmt.Fprint(w, q.spell(`<s:Envelope xmlns:s="http://schemas.xmlsoap.org/soap/envelope/"><s:Body>`+body+"</s:Body></s:Envelope>"))
}

func inUTF16(text string) string {
	var raw []byte
	for _, unit := range utf16.Encode([]rune("\ufeff" + text)) {
		raw = append(raw, byte(unit), byte(unit>>8))
	}
	return string(raw)
}

func TestQuirkyGatewaysGiveAndKeepOnePort(t *testing.T) {
	long.Test(t)
	for name, q := range map[string]quirky{
		"none":                         {},
		"402 for a lease":              {leaseCode: 402},
		"501 for a lease, unexplained": {leaseCode: 501, noReasons: true},
		"718 for a renewal":            {renewalCode: 718},
		"501 for a renewal":            {renewalCode: 501},
		"all of those, and no look-up": {leaseCode: 402, renewalCode: 718, noLookUp: true},
		"Latin-1": {spell: func(text string) string {
			return `<?xml version="1.0" encoding="ISO-8859-1"?>` + strings.Replace(text, "Box", "Bo\xeete", 1)
		}},
		"UTF-16":              {spell: inUTF16},
		"a stray ampersand":   {spell: strings.NewReplacer("Box", "A&B &nbsp;").Replace},
		"spaces round values": {spell: strings.NewReplacer(">", ">\r\n\t", "</", " </").Replace},
	} {
		if q.ports = map[string]string{"UDP7465": "192.0.2.9"}; q.spell == nil {
			q.spell = strings.Clone
		}
		server := httptest.NewServer(&q)
		defer server.Close()
		renew := func(last Mapping) Mapping {
			g := Gateway{address: loopback, local: loopback, port: 7465}.holding(last.Receipt)
			by := g.serviceAt(t.Context(), &url.URL{Scheme: "http", Host: server.Listener.Addr().String()})
			if by == nil {
				t.Fatalf("%s: no service", name)
			}
			mapping, err := g.mapBy(t.Context(), by, true)
			if got := fmt.Sprint(mapping.Address, q.ports); got != "198.51.100.7:7466 map[TCP7466:127.0.0.1 UDP7465:192.0.2.9 UDP7466:127.0.0.1]" {
				t.Errorf("%s: %s, %v", name, got, err)
			}
			return mapping
		}
		if renew(renew(renew(Mapping{}))); !q.noLookUp {
			renew(Mapping{}) // after a crash
		}
	}
}

func TestARouterTakesNoPortOfAnotherComputers(t *testing.T) {
	const other = "192.0.2.9"
	for _, noLookUp := range []bool{false, true} {
		q := &quirky{noLookUp: noLookUp, spell: strings.Clone, ports: map[string]string{"TCP7465": other}}
		server := httptest.NewServer(q)
		defer server.Close()
		var mapping Mapping
		for range 2 { // the second is a renewal
			g := Gateway{address: loopback, local: loopback, port: 7465}.holding(mapping.Receipt)
			var err error
			if mapping, err = g.mapBy(t.Context(), g.serviceAt(t.Context(), &url.URL{Scheme: "http", Host: server.Listener.Addr().String()}), true); err != nil {
				t.Fatal(err)
			}
		}
		if mapping.Release(t.Context()); len(q.ports) != 1 || q.ports["TCP7465"] != other {
			t.Errorf("with no look-up (%v), the gateway is left with %v", noLookUp, q.ports)
		}
		// The lease ran out while the machine slept.
		q.ports[fmt.Sprint("UDP", mapping.Address.Port())], mapping.Receipt.Until = other, time.Now().Add(-time.Minute)
		if mapping.Release(t.Context()); len(q.ports) != 2 {
			t.Errorf("with no look-up (%v) and an old lease, the gateway is left with %v", noLookUp, q.ports)
		}
	}
}

func FuzzTidy(f *testing.F) {
	f.Add([]byte("<?xml encoding='x'?><a> b&\xe9 </a>"))
	f.Fuzz(func(t *testing.T, text []byte) {
		for _, c := range tidy(text) {
			if c < ' ' || c > '~' {
				t.Fatalf("%q is left", c)
			}
		}
	})
}
