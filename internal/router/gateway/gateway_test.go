package gateway

import (
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"net/url"
	"strings"
	"testing"
)

// Real gateways are tested in e2e/homenet. Nothing here leaves loopback.

func TestOnlyAHomeGatewayOnTheRoutersWayIsAsked(t *testing.T) {
	for _, c := range []struct {
		name, listen, gateway, toGateway, toInternet string
		want                                         error
	}{
		{"a home", "[::]:7465", "192.168.1.1", "192.168.1.2", "192.168.1.2", nil},
		{"one address of a home", "192.168.1.2:7465", "192.168.1.1", "192.168.1.2", "192.168.1.2", nil},
		{"loopback", "127.0.0.1:7465", "192.168.1.1", "192.168.1.2", "192.168.1.2", ErrNone},
		{"a hosting company", "[::]:7465", "192.0.2.1", "192.0.2.2", "192.0.2.2", ErrNone},
		{"a public machine with a private gateway", "[::]:7465", "10.0.0.1", "192.0.2.2", "192.0.2.2", ErrNone},
		{"a VPN", "[::]:7465", "192.168.1.1", "192.168.1.2", "10.8.0.2", ErrNone},
		{"a VPN's address", "10.8.0.2:7465", "192.168.1.1", "192.168.1.2", "192.168.1.2", ErrNone},
	} {
		_, err := choose(netip.MustParseAddrPort(c.listen), netip.MustParseAddr(c.gateway), func(to netip.Addr) netip.Addr {
			if to == anywhere {
				return netip.MustParseAddr(c.toInternet)
			}
			return netip.MustParseAddr(c.toGateway)
		})
		if !errors.Is(err, c.want) {
			t.Errorf("%s: %v", c.name, err)
		}
	}
}

var loopback = netip.MustParseAddr("127.0.0.1")

// oldGateway knows only permanent leases, and has given port 7465 away.
func oldGateway(t *testing.T, controlURL, externalIP string) *url.URL {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		reply := func(status int, text string) {
			w.WriteHeader(status)
			fmt.Fprintf(w, `<s:Envelope xmlns:s="http://schemas.xmlsoap.org/soap/envelope/"><s:Body>%s</s:Body></s:Envelope>`, text)
		}
		const fault = "<s:Fault><detail><UPnPError><errorCode>%d</errorCode></UPnPError></detail></s:Fault>"
		switch request := string(body); {
		case r.Method == http.MethodGet:
			fmt.Fprintf(w, "<root><device><serviceList><service><serviceType>%s</serviceType><controlURL>%s</controlURL></service></serviceList></device></root>", services[2], controlURL)
		case strings.Contains(request, "GetExternalIPAddress"):
			reply(http.StatusOK, "<r><NewExternalIPAddress>"+externalIP+"</NewExternalIPAddress></r>")
		case !strings.Contains(request, "<NewLeaseDuration>0<"):
			reply(http.StatusInternalServerError, fmt.Sprintf(fault, 725))
		case strings.Contains(request, "<NewExternalPort>7465<"):
			reply(http.StatusInternalServerError, fmt.Sprintf(fault, 718))
		default:
			reply(http.StatusOK, "<r/>")
		}
	}))
	t.Cleanup(server.Close)
	return &url.URL{Scheme: "http", Host: server.Listener.Addr().String()}
}

func TestAnOldGatewayWhosePortIsTaken(t *testing.T) {
	g := Gateway{address: loopback, local: loopback, port: 7465}
	mapping, err := g.mapBy(t.Context(), g.serviceAt(t.Context(), oldGateway(t, "/control", "198.51.100.7")), true)
	if err != nil || mapping.Address.String() != "198.51.100.7:7466" {
		t.Errorf("%v, %v", mapping.Address, err)
	}
}

func TestAGatewayBehindAnotherGivesNoAddress(t *testing.T) {
	g := Gateway{address: loopback, local: loopback, port: 7465}
	if _, err := g.mapBy(t.Context(), g.serviceAt(t.Context(), oldGateway(t, "/control", "100.64.0.7")), true); !errors.Is(err, ErrShared) {
		t.Error(err)
	}
}

func TestNoOtherMachineIsAsked(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.2:0")
	if err != nil {
		t.Skip("needs a second loopback address:", err)
	}
	other := &httptest.Server{Listener: listener, Config: &http.Server{Handler: http.HandlerFunc(func(http.ResponseWriter, *http.Request) {
		t.Error("another machine was asked")
	})}}
	other.Start()
	defer other.Close()
	g := Gateway{address: loopback, local: loopback, port: 7465}
	for _, location := range []*url.URL{{Scheme: "http", Host: listener.Addr().String()}, oldGateway(t, other.URL+"/control", "")} {
		if g.serviceAt(t.Context(), location) != nil {
			t.Errorf("found a service at %v", location)
		}
	}
}
