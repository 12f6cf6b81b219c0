package gateway

import (
	"encoding/json"
	"errors"
	"net/http/httptest"
	"net/url"
	"strings"
	"testing"
	"time"
)

func TestARouterKeepsItsPortAfterACrashAtAGatewayThatTellsNothing(t *testing.T) {
	for leaseCode, keepsItForGood := range map[int]bool{0: false, 402: true} {
		server := httptest.NewServer(&quirky{leaseCode: leaseCode, renewalCode: 718, noLookUp: true, spell: strings.Clone, ports: map[string]string{}})
		defer server.Close()
		var stored Receipt
		start := func() uint16 {
			g := Gateway{address: loopback, local: loopback, port: 7465}.holding(stored)
			mapping, err := g.mapBy(t.Context(), g.serviceAt(t.Context(), &url.URL{Scheme: "http", Host: server.Listener.Addr().String()}), true)
			text, unwritten := json.Marshal(mapping.Receipt)
			if err := errors.Join(err, unwritten, json.Unmarshal(text, &stored)); err != nil {
				t.Fatal(err)
			}
			return mapping.Address.Port()
		}
		before := start()
		if after := start(); after != before {
			t.Errorf("its card says port %d, and it now has %d", before, after)
		}
		stored.Until = stored.Until.Add(-Lease - time.Minute)
		if kept := start() == before; kept != keepsItForGood {
			t.Errorf("after the time of a lease, with code %d, it took the port: %v", leaseCode, kept)
		}
	}
}
