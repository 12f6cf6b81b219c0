package play

import (
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"testing"
	"time"
)

func TestMachinesWhoseClocksDifferAreRefused(t *testing.T) {
	for _, off := range []time.Duration{0, time.Minute, -time.Minute} {
		other := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			fmt.Fprint(w, int64(clock{Booted: off}.now()))
		}))
		defer other.Close()
		n := notices{hosts: []netip.AddrPort{other.Listener.Addr().(*net.TCPAddr).AddrPort()}}
		if err := n.compareClocks(t.Context(), 0, clock{}); (err == nil) != (off == 0) {
			t.Errorf("with a clock off by %v: %v", off, err)
		}
	}
}
