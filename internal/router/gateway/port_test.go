package gateway

import (
	"fmt"
	"maps"
	"net/http/httptest"
	"net/url"
	"strings"
	"testing"
	"time"

	natpmp "github.com/jackpal/go-nat-pmp"

	"lanternwick.org/wick/internal/harness/long"
)

const ours, theirs = "127.0.0.1", "192.0.2.9"

// pmpGateway follows RFC 6886: it repeats a mapping that it has, and otherwise gives the next free port.
type pmpGateway struct {
	ports map[string]string // as in quirky
	edit  func(transport string, answer *natpmp.AddPortMappingResult)
}

func (*pmpGateway) GetExternalAddress() (*natpmp.GetExternalAddressResult, error) {
	return &natpmp.GetExternalAddressResult{ExternalIPAddress: [4]byte{198, 51, 100, 7}}, nil
}

func (g *pmpGateway) AddPortMapping(transport string, inside, outside, seconds int) (*natpmp.AddPortMappingResult, error) {
	name := func(port int) string { return fmt.Sprint(strings.ToUpper(transport), port) }
	for port := 7465; port < 7500; port++ {
		if g.ports[name(port)] == ours {
			delete(g.ports, name(port))
			outside = port
		}
	}
	for g.ports[name(outside)] != "" {
		outside++
	}
	if seconds > 0 {
		g.ports[name(outside)] = ours
	}
	answer := &natpmp.AddPortMappingResult{InternalPort: uint16(inside), MappedExternalPort: uint16(outside), PortMappingLifetimeInSeconds: uint32(seconds)}
	if g.edit != nil {
		g.edit(transport, answer)
	}
	return answer, nil
}

// byEachProtocol runs a test with what asks a gateway that has some table of ports.
func byEachProtocol(t *testing.T, test func(t *testing.T, ports map[string]string, ask func(last Receipt) Mapping)) {
	for _, protocol := range []string{"NAT-PMP", "UPnP"} {
		t.Run(protocol, func(t *testing.T) {
			ports := map[string]string{}
			server := httptest.NewServer(&quirky{spell: strings.Clone, ports: ports})
			defer server.Close()
			test(t, ports, func(last Receipt) Mapping {
				g := Gateway{address: loopback, local: loopback, port: 7465}.holding(last)
				var by mapper = pmp{&pmpGateway{ports: ports}, 7465}
				if protocol == "UPnP" {
					by = g.serviceAt(t.Context(), &url.URL{Scheme: "http", Host: server.Listener.Addr().String()})
				}
				mapping, err := g.mapBy(t.Context(), by, true)
				if err != nil {
					t.Fatal(err)
				}
				return mapping
			})
		})
	}
}

func TestUDPAndTCPGetOneNumber(t *testing.T) {
	long.Test(t)
	for taken, want := range map[string]string{
		"":                        "TCP7465 UDP7465",
		"TCP7465":                 "TCP7466 UDP7466",
		"UDP7465":                 "TCP7466 UDP7466",
		"TCP7465 UDP7466 TCP7467": "TCP7468 UDP7468",
		"TCP7465 UDP7466 TCP7467 UDP7468 TCP7469 UDP7470 TCP7471": "UDP7465",
	} {
		byEachProtocol(t, func(t *testing.T, ports map[string]string, ask func(Receipt) Mapping) {
			for port := range strings.FieldsSeq(taken) {
				ports[port] = theirs
			}
			table := maps.Clone(ports)
			for port := range strings.FieldsSeq(want) {
				table[port] = ours
			}
			var m Mapping
			for _, step := range []string{"at first", "after a renewal", "after a crash"} {
				if step == "after a crash" {
					m = Mapping{}
				}
				m = ask(m.Receipt)
				if !maps.Equal(ports, table) || !strings.HasSuffix(want, fmt.Sprint("UDP", m.Address.Port())) || m.Receipt.TCP != strings.Contains(want, "TCP") {
					t.Errorf("%s, it has %+v, and the gateway %v", step, m.Receipt, ports)
				}
			}
		})
	}
}

func TestARenewalKeepsItsNumberThoughTCPIsLost(t *testing.T) {
	byEachProtocol(t, func(t *testing.T, ports map[string]string, ask func(Receipt) Mapping) {
		first := ask(Receipt{})
		ports["TCP7465"] = theirs
		if m := ask(first.Receipt); m.Address != first.Address || m.Receipt.TCP || len(ports) != 2 {
			t.Errorf("it has %+v, and the gateway %v", m.Receipt, ports)
		}
	})
}

func TestAllOfANATPMPAnswerIsRead(t *testing.T) {
	type answer = natpmp.AddPortMappingResult
	for name, c := range map[string]struct {
		transport string
		edit      func(*answer)
		lease     time.Duration // 0 for a failure
	}{
		"a shorter lease for TCP": {"tcp", func(a *answer) { a.PortMappingLifetimeInSeconds = 120 }, 2 * time.Minute},
		"no lease":                {"udp", func(a *answer) { a.PortMappingLifetimeInSeconds = 0 }, 0},
		"no outside port":         {"udp", func(a *answer) { a.MappedExternalPort = 0 }, 0},
		"another inside port":     {"udp", func(a *answer) { a.InternalPort++ }, 0},
	} {
		by := pmp{&pmpGateway{map[string]string{}, func(transport string, a *answer) {
			if transport == c.transport {
				c.edit(a)
			}
		}}, 7465}
		if m, err := (Gateway{port: 7465}).mapBy(t.Context(), by, true); m.Lease != c.lease || (err == nil) != (c.lease > 0) {
			t.Errorf("%s: %v for %v: %v", name, m.Address, m.Lease, err)
		}
	}
}
