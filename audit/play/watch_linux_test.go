package play

import (
	"encoding/binary"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"testing"
	"time"

	"lanternwick.org/wick/audit/record"
)

// watched is a machine with router 0, whose friend 1 is on a second machine.
func watched(t *testing.T) (m *machine, faults func() []record.Fault) {
	t.Helper()
	m = &machine{Options: Options{Out: t.TempDir(), Disks: t.TempDir()}, wires: map[[2]int]*wire{{0, 1}: nil}}
	m.routers = []*router{m.newRouter(0)}
	var err error
	if m.record, err = record.Append(m.RecordPath()); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { m.record.Close() })
	return m, func() []record.Fault {
		r, err := record.Read(m.RecordPath())
		if err != nil {
			t.Fatal(err)
		}
		return r.Faults
	}
}

func TestOnlyLostBeatsCountAsACut(t *testing.T) {
	if testing.Short() {
		t.Skip("takes long")
	}
	m, faults := watched(t)
	var sockets [2]*net.UDPConn
	for i := range sockets {
		socket, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(netip.MustParseAddrPort("127.0.0.1:0")))
		if err != nil {
			t.Fatal(err)
		}
		defer socket.Close()
		sockets[i], m.Hosts = socket, append(m.Hosts, socket.LocalAddr().(*net.UDPAddr).AddrPort())
	}
	// A late start, a short loss, a restart, and then 3 s of loss.
	for _, number := range []uint64{500, 510, 0, 1, 31} {
		if _, err := sockets[1].WriteToUDPAddrPort(binary.BigEndian.AppendUint64(nil, number), m.Hosts[0]); err != nil {
			t.Fatal(err)
		}
	}
	_ = sockets[0].SetReadDeadline(time.Now().Add(time.Second))
	m.hearBeats(sockets[0])
	got := faults()
	if len(got) != 2 || got[0].Kind != record.Cut || got[0].Router != 1 || got[0].Friend != 0 || got[1].Kind != record.Mend {
		t.Errorf("recorded %+v", got)
	}
}

func TestMarksDateALossOfPower(t *testing.T) {
	m, faults := watched(t)
	for dir, mark := range map[string]string{m.Out: "9000", m.Disks: "7000"} {
		if err := os.WriteFile(filepath.Join(dir, markName), []byte(mark), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	m.notePowerLoss(&record.Record{Faults: []record.Fault{{At: 100, Kind: record.Up}}})
	if got := faults(); len(got) != 1 || got[0] != (record.Fault{At: 9000, Kind: record.PowerLoss, Unsynced: 2000}) {
		t.Errorf("recorded %+v", got)
	}
}
