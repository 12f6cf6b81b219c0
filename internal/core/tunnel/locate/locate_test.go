package locate

import (
	"net/netip"
	"testing"
	"time"
)

// lastReport is a tunnel that is up, and keeps the last report that was sent.
type lastReport struct {
	Tunnel
	report [ReportSize]byte
}

func (*lastReport) Up() bool { return true }

func (*lastReport) Way() (netip.AddrPort, bool, uint16) { return netip.AddrPort{}, true, 0 }

func (t *lastReport) Send(_ time.Duration, kind byte, body []byte) {
	if kind == Report {
		copy(t.report[:], body)
	}
}

func TestReportsLeaveNoGarbage(t *testing.T) {
	var l Locator
	l.Start(func(string) [32]byte { return [32]byte{1} })
	tunnel := &lastReport{}
	f := l.Add(0, 0, Pair{Key: [32]byte{2}, Secret: &[32]byte{3}}, tunnel)
	l.Add(0, 1, Pair{Key: [32]byte{4}, Secret: &[32]byte{5}}, &lastReport{})
	garbage := testing.AllocsPerRun(10, func() {
		f.ReportOnTick(0, 0)
		f.Receive(0, Report, tunnel.report[:], true)
	})
	if garbage != 0 || f.roll == nil {
		t.Errorf("%v allocations, and the roll is %v", garbage, f.roll)
	}
}
