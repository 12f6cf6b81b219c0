package play

import (
	"context"
	"encoding/binary"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"lanternwick.org/wick/audit/record"
)

// This file records what is done to the machine from outside, so that a report
// shows which faults a run really had.

const (
	// markName is a file that holds the time, and is never synced. The one
	// beside the record dates a loss of power, and the one among the routers'
	// directories shows how much that took from the disk.
	markName = "alive"
	markGap  = 2 * time.Millisecond

	beatGap = 100 * time.Millisecond
	// Shorter pauses and cuts are not recorded, and so excuse nothing.
	leastFault = 2 * time.Second
)

// watch starts the watchers. Pauses and cuts excuse requests, so a plan with
// faults of its own does not look for others.
func (m *machine) watch(ctx context.Context) error {
	m.watching.Go(func() { m.watchResources(ctx) })
	if len(m.plan.Steps) > 0 {
		return nil
	}
	for _, dir := range []string{m.Out, m.Disks} {
		if err := m.keepMarking(ctx, dir); err != nil {
			return err
		}
	}
	socket, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(m.Hosts[m.Index]))
	if err != nil {
		return err
	}
	_ = socket.SetReadBuffer(4 << 20) // for the beats that come during a pause
	context.AfterFunc(ctx, func() { socket.Close() })
	go m.sendBeats(ctx, socket)
	go m.hearBeats(socket)
	return nil
}

// noteForAll records a fault for each router here.
func (m *machine) noteForAll(f record.Fault) {
	for _, r := range m.routers {
		f.Router = r.id
		m.record.Add(record.Entry{Fault: &f})
	}
}

func (m *machine) watchResources(ctx context.Context) {
	const nearlyNothing, pressedAbove = 16, 50 // blocks, percent
	const inboxReserve = 256 << 20
	seen := map[record.FaultKind]bool{}
	var threads map[string]record.Usage
	for sleep(ctx, time.Second) { // also after the plan's end, while clients finish
		threads = m.noteUsage(threads)
		var disk unix.Statfs_t
		measured := unix.Statfs(m.Disks, &disk) == nil
		for kind, now := range map[record.FaultKind]bool{
			record.WrongClock: m.clock.skew().Abs() > time.Second,
			record.FullDisk:   measured && disk.Bavail < nearlyNothing,
			record.TightDisk:  measured && disk.Bavail < min(inboxReserve/uint64(disk.Bsize), disk.Blocks/20),
			record.SlowDisk:   pressure("io") > pressedAbove,
			record.Starved:    pressure("cpu") > pressedAbove,
		} {
			if now && !seen[kind] {
				m.noteForAll(record.Fault{At: m.clock.now(), Kind: kind, Detail: "the machine's"})
			}
			seen[kind] = now
		}
	}
}

// noteUsage records what the routers' threads have used since their last totals, and returns the new ones.
func (m *machine) noteUsage(before map[string]record.Usage) map[string]record.Usage {
	totals, sum := map[string]record.Usage{}, record.Usage{At: m.clock.now(), Lost: map[int]time.Duration{}}
	for _, r := range m.routers {
		run := r.current()
		if run == nil {
			continue
		}
		paths, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/schedstat", run.process.Pid)) // the pattern is sound
		for _, path := range paths {
			total := record.Usage{At: sum.At}
			text, _ := os.ReadFile(path) // threads come and go
			if _, err := fmt.Sscan(string(text), &total.Ran, &total.Waited); err != nil {
				continue
			}
			totals[path] = total
			if last, ok := before[path]; ok {
				sum.Ran, sum.Waited = sum.Ran+total.Ran-last.Ran, sum.Waited+total.Waited-last.Waited
				sum.Lost[r.id] = min(sum.Lost[r.id]+total.Waited-last.Waited, sum.At-last.At)
			}
		}
	}
	m.record.Add(record.Entry{Usage: &sum})
	return totals
}

// pressure is the percentage of the last 10 s in which work waited for a
// resource, or 0 if the kernel does not say.
func pressure(resource string) (percent float64) {
	text, _ := os.ReadFile("/proc/pressure/" + resource)
	_, _ = fmt.Sscanf(string(text), "some avg10=%f", &percent)
	return percent
}

func (m *machine) keepMarking(ctx context.Context, dir string) error {
	file, err := os.OpenFile(filepath.Join(dir, markName), os.O_CREATE|os.O_WRONLY, 0o600)
	if err != nil {
		return err
	}
	go func() {
		defer file.Close()
		for sleep(ctx, markGap) {
			_, _ = file.WriteAt(fmt.Append(nil, int64(m.clock.now())), 0) // the disk may be full
		}
	}()
	return nil
}

// lastMark is time 0 if no mark has lasted.
func (m *machine) lastMark(dir string) record.Time {
	var at int64
	text, _ := os.ReadFile(filepath.Join(dir, markName))
	_, _ = fmt.Sscan(string(text), &at)
	return max(record.Time(at), m.zero)
}

// notePowerLoss dates the loss no earlier than the record's last start, since
// the power may have failed again before any mark.
func (m *machine) notePowerLoss(earlier *record.Record) {
	at := m.lastMark(m.Out)
	unsynced := max(at-m.lastMark(m.Disks), 0)
	m.noteForAll(record.Fault{At: max(at, earlier.Faults[len(earlier.Faults)-1].At), Kind: record.PowerLoss, Unsynced: unsynced})
}

// sendBeats numbers its beats, so that the others can tell lost ones from a
// machine that sent none. A gap between two is a pause of this machine.
func (m *machine) sendBeats(ctx context.Context, socket *net.UDPConn) {
	for number, last := uint64(0), m.clock.now(); sleep(ctx, beatGap); number++ {
		now := m.clock.now()
		if now-last > leastFault {
			m.noteForAll(record.Fault{At: last, Kind: record.Pause, Detail: "the machine's"})
			m.noteForAll(record.Fault{At: now, Kind: record.Resume})
		}
		last = now
		for _, host := range m.Hosts {
			_, _ = socket.WriteToUDPAddrPort(binary.BigEndian.AppendUint64(nil, number), host)
		}
	}
}

// hearBeats records a cut when it ends.
func (m *machine) hearBeats(socket *net.UDPConn) {
	type beat struct {
		number uint64
		at     record.Time
	}
	heard := map[int]beat{}
	for datagram := make([]byte, 8); ; {
		_, from, err := socket.ReadFromUDPAddrPort(datagram)
		if err != nil {
			return
		}
		sender, now := slices.Index(m.Hosts, from), beat{binary.BigEndian.Uint64(datagram), m.clock.now()}
		if last, ok := heard[sender]; ok && now.number > last.number+uint64(leastFault/beatGap) {
			m.noteCut(sender, last.at, now.at)
		}
		heard[sender] = now
	}
}

func (m *machine) noteCut(sender int, from, until record.Time) {
	for ends := range m.wires {
		if here, there := ends[0], ends[1]; m.machineOf(there) == sender {
			m.record.Add(record.Entry{Fault: &record.Fault{At: from, Kind: record.Cut, Router: there, Friend: here, Detail: "the machine's"}})
			m.record.Add(record.Entry{Fault: &record.Fault{At: until, Kind: record.Mend, Router: there, Friend: here}})
		}
	}
}
