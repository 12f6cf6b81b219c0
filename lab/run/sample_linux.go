package run

import (
	"cmp"
	"context"
	"math"
	"net/netip"
	"os"
	"slices"
	"time"

	"github.com/prometheus/procfs"

	"lanternwick.org/wick/lab/record"
	"lanternwick.org/wick/lab/workload"
)

const sampleEvery workload.Millis = 1000

// usage is a process's totals since it started.
type usage struct {
	updates, routingBytes, directoryBytes int64
	cpuSeconds, kernelSeconds             float64
}

// sampler turns running totals into one Sample a second.
type sampler struct {
	*machine
	fs            procfs.FS
	taken         time.Time // the last sample
	idleSeconds   float64
	stolenSeconds float64
	diskSeconds   float64
	labSeconds    float64
	drops         map[uint64]uint64 // by socket
}

func (m *machine) sampleUntilEnd(ctx context.Context) {
	fs, err := procfs.NewDefaultFS()
	if err != nil {
		m.trouble("the machine's load cannot be measured: %v", err)
		return
	}
	s := &sampler{machine: m, fs: fs}
	for at := workload.Millis(0); at <= m.w.Duration && sleepUntil(ctx, m.timeOf(at)) == nil; at += sampleEvery {
		sample := s.take(at)
		if at == 0 {
			continue // it covers the warm-up
		}
		m.journal.Add(sample)
		if at%workload.ToMillis(progressEvery) == 0 {
			p := sample.Packets
			m.say("%3d s of %d: %d fetches ended, %d scored ones failed; %.0f Mbit/s, %d packets/s (%d late), %d updates/s, %d unreachable, CPU %.0f%% (%.0f%% stolen)",
				at/1000, m.w.Duration/1000, m.done.Load(), m.failed.Load(), float64(*sample.Delivered)*8/1e6,
				p.Carried, p.Late, *sample.Updates, *sample.Unreachable, 100*sample.Load.CPU, 100*sample.Load.Stolen)
		}
	}
}

func (s *sampler) take(at workload.Millis) record.Sample {
	var updates, routingBytes, directoryBytes int64
	var routerSeconds, kernelSeconds, busiestSeconds float64
	unreachable, missingRoutes := 0, 0
	for _, r := range s.routers {
		p := r.running()
		if p == nil || r.hostile() {
			continue
		}
		now := p.billed
		all, kernel := s.cpuSeconds(p.PID())
		now.cpuSeconds, now.kernelSeconds = max(now.cpuSeconds, all), max(now.kernelSeconds, kernel)
		if h := p.health.Load(); h != nil {
			now.updates, now.routingBytes, now.directoryBytes = int64(h.counters.Updates), int64(h.counters.RoutingBytes), int64(h.counters.DirectoryBytes)
			unreachable += h.unreachable
			missingRoutes += h.missingRoutes
		}
		updates += now.updates - p.billed.updates
		routingBytes += now.routingBytes - p.billed.routingBytes
		directoryBytes += now.directoryBytes - p.billed.directoryBytes
		routerSeconds += now.cpuSeconds - p.billed.cpuSeconds
		kernelSeconds += now.kernelSeconds - p.billed.kernelSeconds
		busiestSeconds = max(busiestSeconds, now.cpuSeconds-p.billed.cpuSeconds)
		p.billed = now
	}
	largest, all := s.memory()
	load := &record.Load{RouterCPU: toMillis(routerSeconds), KernelCPU: toMillis(kernelSeconds), BusiestCPU: toMillis(busiestSeconds), RouterMemKiB: all}
	s.measureMachine(load)
	s.countDrops(load)
	// Summed over machines, this is the holders' own count plus the mean router's missing routes.
	unreachable += int(math.Round(float64(missingRoutes) / float64(len(s.w.Routers))))
	return record.Sample{
		At: at, Updates: &updates, RoutingBytes: &routingBytes, DirectoryBytes: &directoryBytes,
		Delivered: new(s.received.Swap(0)), Unreachable: &unreachable,
		MemoryKiB: &largest, Load: load, Packets: new(s.shaper.TakeCounts()), Tables: s.tables(at),
	}
}

// tables counts a router that has crashed, or never answered, as one with no routes.
func (s *sampler) tables(at workload.Millis) (all *record.Tables) {
	for _, r := range s.routers {
		if r.hostile() || !s.history.OnMainland(r.id, at, at) {
			continue
		}
		routes := 0
		if p := r.running(); p != nil {
			routes = cmp.Or(p.health.Load(), new(health)).doors
		}
		all = all.Join(record.Tables{At: s.now(), Routers: 1, Fewest: routes, Most: routes})
	}
	return all
}

func toMillis(seconds float64) workload.Millis {
	return workload.Millis(math.Round(seconds * float64(time.Second/time.Millisecond)))
}

// cpuSeconds is a process's processor time and the kernel's part of it, or 0 if it has just ended.
func (s *sampler) cpuSeconds(pid int) (all, kernel float64) {
	if proc, err := s.fs.Proc(pid); err == nil {
		if stat, err := proc.Stat(); err == nil {
			return stat.CPUTime(), procfs.ProcStat{STime: stat.STime}.CPUTime()
		}
	}
	return 0, 0
}

// memory is the honest routers' resident memory that is not backed by files, in KiB.
func (m *machine) memory() (largest, all int64) {
	for _, r := range m.routers {
		if p := r.running(); p != nil && !r.hostile() {
			if proc, err := procfs.NewProc(p.PID()); err == nil {
				statm, _ := proc.Statm() // zero if it has just ended
				private := int64(statm.ResidentBytes()-statm.SHRBytes()) >> 10
				largest, all = max(largest, private), all+private
			}
		}
	}
	return largest, all
}

func (s *sampler) measureMachine(load *record.Load) {
	lab, _ := s.cpuSeconds(os.Getpid())
	load.LabCPU, s.labSeconds = toMillis(lab-s.labSeconds), lab
	if stat, err := s.fs.Stat(); err == nil {
		// Idle time is measured, but busy time is sampled on a tick that beats against the shaper's.
		now, idle := time.Now(), stat.CPUTotal.Idle+stat.CPUTotal.Iowait
		available := now.Sub(s.taken).Seconds() * float64(len(stat.CPU))
		load.CPU = max(0, math.Round(1000-1000*(idle-s.idleSeconds)/available)/1000)
		load.Stolen = math.Round(1000*(stat.CPUTotal.Steal-s.stolenSeconds)/available) / 1000
		load.DiskWait = math.Round(10_000*(stat.CPUTotal.Iowait-s.diskSeconds)/available) / 10_000
		s.taken, s.idleSeconds, s.stolenSeconds, s.diskSeconds = now, idle, stat.CPUTotal.Steal, stat.CPUTotal.Iowait
	}
	if memory, err := s.fs.Meminfo(); err == nil && memory.MemAvailable != nil {
		load.MemoryShare = math.Round(1000-1000*float64(*memory.MemAvailable)/float64(*memory.MemTotal)) / 1000
	}
}

// countDrops reads the kernel's counts for the sockets of the routers and the shaper.
func (s *sampler) countDrops(load *record.Load) {
	sockets, err := s.fs.NetUDP()
	if err != nil {
		return
	}
	// A pause fills a buffer, and the router needs a moment to empty it afterwards.
	paused := map[netip.Addr]bool{}
	for _, r := range s.routers {
		if now := s.now(); !s.history.Joined(r.id, r.id, now-2*sampleEvery, now+1) {
			paused[r.address().Addr()] = true
		}
	}
	drops, shaperPorts := map[uint64]uint64{}, s.shaper.Ports()
	for _, socket := range sockets {
		if port := uint16(socket.LocalPort); socket.Drops == nil || port != s.port && !slices.Contains(shaperPorts, port) {
			continue
		}
		drops[socket.Inode] = *socket.Drops
		fresh := int64(*socket.Drops - s.drops[socket.Inode])
		load.SocketDrops += fresh
		if ip, _ := netip.AddrFromSlice(socket.LocalAddr); paused[ip.Unmap()] {
			load.PausedDrops += fresh
		}
	}
	s.drops = drops
}
