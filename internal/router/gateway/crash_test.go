package gateway

import (
	"fmt"
	"net/http/httptest"
	"net/url"
	"strings"
	"testing"

	"lanternwick.org/wick/internal/harness/knownbug"
)

func TestARouterKeepsItsPortAfterACrashAtAGatewayThatTellsNothing(t *testing.T) {
	server := httptest.NewServer(&quirky{renewalCode: 718, noLookUp: true, spell: strings.Clone, ports: map[string]string{}})
	defer server.Close()
	start := func() Mapping {
		g := Gateway{address: loopback, local: loopback, port: 7465}.holding(Mapping{})
		mapping, err := g.mapBy(t.Context(), g.serviceAt(t.Context(), &url.URL{Scheme: "http", Host: server.Listener.Addr().String()}), true)
		if err != nil {
			t.Fatal(err)
		}
		return mapping
	}
	var breach error
	if before, after := start(), start(); before.Address != after.Address {
		breach = fmt.Errorf("its card says %v, and it now has %v", before.Address, after.Address)
	}
	knownbug.Expect(t, "gateway-gives-another-port-after-a-crash", breach)
}
