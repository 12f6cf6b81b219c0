package report

import (
	"fmt"

	"lanternwick.org/wick/lab/record"
	"lanternwick.org/wick/lab/workload"
)

// A machine is saturated if it passes any of these limits; the run then measures the machine.
const (
	saturatedCPU       = 0.85 // over any cpuWindow samples in a row
	cpuWindow          = 10
	saturatedMemory    = 0.95
	saturatedLateShare = 0.01  // of packets later than record.LateAfter
	saturatedDropShare = 0.001 // of packets dropped by the kernel
)

// Cost is what the routers and the lab asked of the machines from time 0 on.
type Cost struct {
	MeanHostCPU       float64         `json:"mean_host_cpu"`
	PeakHostCPU       float64         `json:"peak_host_cpu"` // over ten seconds
	MeanStolen        float64         `json:"mean_stolen"`   // the share of time in which machines waited for their hosts
	Stolen            map[int]float64 `json:"stolen"`        // by machine
	WorstStolen       float64         `json:"worst_stolen"`
	MeanDiskWait      float64         `json:"mean_disk_wait"` // the share of time in which machines were idle and waited for a disk
	RouterCores       float64         `json:"router_cores"`   // all routers together
	KernelCores       float64         `json:"kernel_cores"`   // the kernel's part of those
	LabCores          float64         `json:"lab_cores"`
	RouterUSPerPacket float64         `json:"router_us_per_packet"`
	LabUSPerPacket    float64         `json:"lab_us_per_packet"`
	PacketsPerS       float64         `json:"packets_per_s"`
	MeanLatenessUS    float64         `json:"mean_lateness_us"`
	MeanMemoryMiB     float64         `json:"mean_memory_mib"` // per router, at each machine's fullest
	SocketDrops       int64           `json:"socket_drops"`    // not counting paused routers
	BusiestRemoteMbit float64         `json:"busiest_remote_mbit_s"`
	SaturatedMachines int             `json:"saturated_machines"`
}

// second is one point of the plots.
type second struct {
	updates, delivered *int64
	directoryBytes     *int64
	unreachable        *int
	cpu                *float64
	tables             *record.Tables
	waits              []Millis // of the small fetches that started in it
}

type timeline []second

func newTimeline(w *workload.Workload) timeline { return make(timeline, (w.Duration+999)/1000) }

// at is the second that a sample taken at that time covers.
func (t timeline) at(when Millis) *second { return &t[min(max(int(when-500)/1000, 0), len(t)-1)] }

// machineUse sums the samples of one machine.
type machineUse struct {
	machine                      int
	cpu, stolen, diskWait        []float64
	routerCPU, kernelCPU, labCPU Millis
	memoryShare                  float64
	routerMemoryKiB              int64
	drops                        int64
	packets                      record.Packets
	seconds                      float64
}

func (j *judge) sumSamples() {
	var machines []machineUse
	for _, journal := range j.run.Journals {
		use := machineUse{machine: journal.Header.Machine}
		for _, s := range journal.Samples {
			j.addSample(s)
			use.add(s)
		}
		if use.cpu != nil {
			machines = append(machines, use)
		}
	}
	if machines != nil {
		j.sumCost(machines)
		j.checkSaturation(machines)
	}
}

func (j *judge) addSample(s record.Sample) {
	point := j.timeline.at(s.At)
	add(&j.Updates, s.Updates)
	add(&j.RoutingBytes, s.RoutingBytes)
	add(&j.DirectoryBytes, s.DirectoryBytes)
	add(&point.directoryBytes, s.DirectoryBytes)
	add(&point.updates, s.Updates)
	add(&point.delivered, s.Delivered)
	add(&point.unreachable, s.Unreachable)
	if s.Tables != nil {
		point.tables = point.tables.Join(*s.Tables)
	}
	if s.MemoryKiB != nil {
		raise(&j.MemoryMiB, float64(*s.MemoryKiB)/1024)
	}
	if s.Load != nil {
		raise(&point.cpu, s.Load.CPU)
	}
	if s.Packets != nil {
		if j.Packets == nil {
			j.Packets = new(record.Packets)
		}
		j.Packets.Add(*s.Packets)
	}
}

func (u *machineUse) add(s record.Sample) {
	if s.Packets != nil {
		u.packets.Add(*s.Packets)
	}
	if l := s.Load; l != nil {
		u.cpu, u.stolen, u.diskWait = append(u.cpu, l.CPU), append(u.stolen, l.Stolen), append(u.diskWait, l.DiskWait)
		u.routerCPU += l.RouterCPU
		u.kernelCPU += l.KernelCPU
		u.labCPU += l.LabCPU
		u.memoryShare = max(u.memoryShare, l.MemoryShare)
		u.routerMemoryKiB = max(u.routerMemoryKiB, l.RouterMemKiB)
		u.drops += l.SocketDrops - l.PausedDrops
		u.seconds = max(u.seconds, s.At.Duration().Seconds())
	}
}

func mean(values []float64) (m float64) {
	for _, v := range values {
		m += v / float64(len(values))
	}
	return m
}

func (u *machineUse) peakCPU() (peak float64) {
	for start := range max(len(u.cpu)-cpuWindow, 0) + 1 {
		peak = max(peak, mean(u.cpu[start:min(start+cpuWindow, len(u.cpu))]))
	}
	return peak
}

func ratio[T int | int64](part, whole T) float64 { return float64(part) / float64(max(whole, 1)) }

func (j *judge) checkSaturation(machines []machineUse) {
	var saturated []int
	var worst struct{ cpu, memory, late, dropped float64 }
	for _, u := range machines {
		cpu, late, dropped := u.peakCPU(), ratio(u.packets.Late, u.packets.Carried), ratio(u.drops+u.packets.Unsent, u.packets.Carried)
		if cpu > saturatedCPU || u.memoryShare > saturatedMemory || late > saturatedLateShare || dropped > saturatedDropShare {
			saturated = append(saturated, u.machine)
			worst.cpu, worst.memory = max(worst.cpu, cpu), max(worst.memory, u.memoryShare)
			worst.late, worst.dropped = max(worst.late, late), max(worst.dropped, dropped)
		}
	}
	if j.Cost.SaturatedMachines, j.Saturated = len(saturated), new(saturated != nil); *j.Saturated {
		j.Notes = append(j.Notes, fmt.Sprintf(
			"%d of %d machines were saturated (%s): at worst CPU %.0f%%, memory %.0f%%, %.2f%% of packets over %d ms late, %.2f%% dropped by the kernel",
			len(saturated), j.Machines, firstFew(saturated), 100*worst.cpu, 100*worst.memory, 100*worst.late, record.LateAfter, 100*worst.dropped))
	}
}

func (j *judge) sumCost(machines []machineUse) {
	c := &Cost{Stolen: map[int]float64{}}
	j.Cost = c
	for _, u := range machines {
		seconds := max(u.seconds, 1)
		raise(&j.HostCPU, mean(u.cpu))
		c.MeanHostCPU += mean(u.cpu) / float64(len(machines))
		c.Stolen[u.machine] = mean(u.stolen)
		c.MeanStolen, c.WorstStolen = c.MeanStolen+mean(u.stolen)/float64(len(machines)), max(c.WorstStolen, mean(u.stolen))
		c.PeakHostCPU = max(c.PeakHostCPU, u.peakCPU())
		c.RouterCores += u.routerCPU.Duration().Seconds() / seconds
		c.KernelCores += u.kernelCPU.Duration().Seconds() / seconds
		c.MeanDiskWait += mean(u.diskWait) / float64(len(machines))
		c.LabCores += u.labCPU.Duration().Seconds() / seconds
		c.PacketsPerS += float64(u.packets.Carried) / seconds
		c.MeanMemoryMiB += float64(u.routerMemoryKiB) / 1024 / float64(j.Routers)
		c.SocketDrops += u.drops
		c.BusiestRemoteMbit = max(c.BusiestRemoteMbit, float64(u.packets.RemoteBytes)*8/1e6/seconds)
	}
	if c.PacketsPerS > 0 {
		c.RouterUSPerPacket, c.LabUSPerPacket = c.RouterCores*1e6/c.PacketsPerS, c.LabCores*1e6/c.PacketsPerS
		c.MeanLatenessUS = ratio(j.Packets.LatenessUS, j.Packets.Carried)
	}
}
