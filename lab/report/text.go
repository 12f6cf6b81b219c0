package report

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"reflect"
	"slices"
	"strings"
	"text/tabwriter"

	"lanternwick.org/wick/lab/record"
)

// Print writes the main figures for a terminal.
func (r *Report) Print(out io.Writer) error {
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "load\tbytes\tscored\tfailed\tp50 ms\tp99 ms\tp99.9 ms")
	rows := func(load string, sizes map[int]*Waits) {
		for _, size := range slices.Sorted(maps.Keys(sizes)) {
			w := sizes[size]
			fmt.Fprintf(table, "%s\t%d\t%d\t%d\t%s\t%s\t%s\n", load, size, w.Scored, w.Failed, show(w.P50), show(w.P99), show(w.P999))
		}
	}
	for _, load := range r.names {
		rows(load, r.Fetches[load])
	}
	if len(r.names) > 1 {
		rows("all loads", r.Total.Fetches)
	}
	fmt.Fprintln(table)
	if r.Explanation != nil {
		r.Explanation.print(table)
	}
	for _, f := range r.figures() {
		fmt.Fprintf(table, "%s\t%s\n", f.Name, f.Value)
	}
	for _, list := range []struct {
		label string
		lines []string
	}{{"note", r.Notes}, {"TROUBLE", r.Trouble}, {"BROKEN", r.Broken}} {
		for _, line := range list.lines {
			fmt.Fprintf(table, "%s: %s\n", list.label, line)
		}
	}
	return table.Flush()
}

// show formats a figure, with a dash for one that is infinite or was not measured.
func show(figure any) string {
	value := reflect.Indirect(reflect.ValueOf(figure))
	switch {
	case !value.IsValid() || value.Interface() == record.Never:
		return "-"
	case value.CanFloat():
		return fmt.Sprintf("%.3g", value.Float())
	}
	return fmt.Sprint(value.Interface())
}

// firstFew lists numbers of machines or routers, as far as they fit in a line.
func firstFew(numbers []int) string {
	const keep = 10
	list := strings.Trim(fmt.Sprint(numbers[:min(keep, len(numbers))]), "[]")
	if len(numbers) > keep {
		list += fmt.Sprintf(" and %d more", len(numbers)-keep)
	}
	return list
}

// shownSites covers all those of a lottery.
const shownSites = 40

type figure struct{ Name, Value string }

// figures is the summary that the terminal and the page share.
func (r *Report) figures() (figures []figure) {
	list := func(name, format string, values ...any) {
		shown := make([]any, len(values))
		for i, v := range values {
			shown[i] = show(v)
		}
		figures = append(figures, figure{name, fmt.Sprintf(format, shown...)})
	}
	list("settings", "%s", cmp.Or(strings.Join(r.Settings, " "), "the defaults"))
	list("uplinks", "%s", map[bool]string{true: "shared by a router's links", false: "each link has the whole of one"}[r.SharedUplinks])
	if w := r.Limit; w != nil {
		list("the least that pages could take", "p50 %s ms, p99 %s ms, by the quickest path and with no hiding", w.P50, w.P99)
	}
	list("misdelivered, wrong bytes", "%s, %s", r.Misdelivered, r.WrongBytes)
	list("lost claims, disagreements", "%s, %s", r.LostClaims, r.Disagreements)
	for _, a := range r.Agreement {
		list(fmt.Sprintf("claims at %d s", a.At/1000), "%s of %s differ after 30 s joined", a.Differing, a.Compared)
		if len(a.Late) > 0 {
			list("  late routers", "%s", firstFew(slices.Sorted(maps.Keys(a.Late))))
		}
	}
	if w := r.ClaimsSaved; w != nil {
		list("until a claim was saved", "median %s ms, longest %s ms, of %s", w.P50, w.Max, w.Scored)
	}
	if r.LastLoser != nil {
		list("last request at a losing rival", "%s ms after a heal", r.LastLoser)
	}
	list("repair after lone failures", "median %s ms, worst %s ms, of %s failures", r.MedianRepair, r.WorstRepair, len(r.Repairs))
	for _, repair := range r.Repairs[:min(len(r.Repairs), 10)] {
		list(fmt.Sprintf("  at %d s", repair.At/1000), "%s: longest outage %s ms (of routes %s), longest silence of a fetch %s ms",
			repair.Failure, repair.Routed, repair.Doors, repair.Stall)
	}
	list("longest loop", "%s ms", r.LongestLoop)
	for _, load := range r.names {
		l := r.Loads[load]
		list("delivered: "+load, "%s of %s Gbit/s scored, %s of %s in all", l.DeliveredGbit, l.OfferedGbit, l.TotalDeliveredGbit, l.TotalOfferedGbit)
	}
	list("share of scored bytes delivered", "%s", r.Total.DeliveredShare)
	if len(r.Sites) > 0 {
		var slowest []string
		for _, site := range r.Sites[:min(len(r.Sites), shownSites)] {
			slowest = append(slowest, show(site.P99))
		}
		list("each site's slowest 1%", "%s ms, for the worst %s of %s sites", strings.Join(slowest, " "), len(slowest), len(r.Sites))
	}
	if e := r.Explanation; e != nil {
		c := e.Efforts
		list("readers' efforts", "%s hellos, %s of them retries and %s after a stall; %s tests of entries", c.Hellos, c.Retries, c.Stalls, c.Controls)
		list("second round trips", "%s of %s requests", c.SecondTrips, c.Openings)
		list("legs", "%s probes, %s condemned; %s new guards or entries; %s answers copied", c.Probes, c.Condemned, e.NewDoors, c.Copies)
	}
	if l := r.Links; l != nil {
		list("bytes on links", "%s for each page", l.BytesPerPage)
		if b := l.Busiest; b != nil {
			list("busiest link", "%s from router %s to %s, %s Mbit/s: carried %s MB, useful share %s", b.Link, b.From, b.To, b.RateKbit/1000, b.Bytes/1e6, b.Useful)
		}
	}
	if a := r.Alarms; a != nil {
		list("links given up", "%s times by one end, %s of them with no fault behind it, on %s links", a.All, a.False, a.FalseLinks)
		if a.False > 0 {
			list("  with no fault, in each 10 s", "%s", fmt.Sprint(a.FalseEvery10s))
		}
	}
	list("routing", "%s updates, %s bytes; directory %s bytes", r.Updates, r.RoutingBytes, r.DirectoryBytes)
	for _, e := range r.Episodes {
		list(fmt.Sprintf("  from %d s", e.At/1000), "%s: %s updates within 30 s, %s later; directory %s bytes", e.Events, e.Updates, e.Later, e.DirectoryBytes)
		if w := e.Withdrawal; w != nil {
			list("    withdrawn", "the door of %s blocks, at most %s updates for each link direction", w.Blocks, w.UpdatesEach)
			list("    its routes", "last seen after %s ms; gone from all %s routers after %s ms", w.Lingered, w.Routers, w.Dropped)
		}
	}
	pages := func(name string, w *Waits) {
		list(name, "%s of %s failed, p50 %s ms, p99 %s ms, p99.9 %s ms", w.Failed, w.Scored, w.P50, w.P99, w.P999)
	}
	if a := r.Reach; a != nil && a.ReaderAway.Pages+a.HolderAway.Pages+a.Apart.Pages > 0 {
		unscored := func(name string, u Unscored) { list(name, "%s, of which %s arrived", u.Pages, u.Arrived) }
		pages("pages between joined routers", a.Joined)
		pages("  of those, off the mainland", a.InIslands)
		unscored("not scored: the reader was away", a.ReaderAway)
		unscored("  the holder was", a.HolderAway)
		unscored("  no path joined them", a.Apart)
	}
	for _, s := range r.Splits {
		pages(fmt.Sprintf("pages before the split at %d s", s.At/1000), s.Before)
		pages(fmt.Sprintf("  until its heal at %d s", s.Healed/1000), s.During)
		pages(fmt.Sprintf("  in the next %d s", healing/1000), s.Healing)
		pages("  after that", s.After)
		pages("  its backlog, from the heal", s.Backlog)
	}
	if b := r.Blackout; b != nil {
		pages(fmt.Sprintf("pages before %d routers died at %d s", b.Routers, b.At/1000), b.Before)
		pages(fmt.Sprintf("  until they returned at %d s", b.Back/1000), b.During)
		pages(fmt.Sprintf("  in the next %d s", recovery/1000), b.Recovering)
		pages("  after that", b.After)
		pages(fmt.Sprintf("  apart: of empty disks, for %d s", emptyRecovery/1000), b.Emptied)
	}
	if a := r.Ailing; a != nil {
		pages(fmt.Sprintf("pages while none of %d routers ailed", a.Routers), a.Healthy)
		pages("  in the 30 s after one began to", a.Onset)
		pages("  from then on", a.Lasting)
	}
	for _, disk := range slices.Sorted(maps.Keys(r.Returns)) {
		all, mb := r.Returns[disk], func(bytes int64) string { return fmt.Sprintf("%.1f", float64(bytes)/1e6) }
		cost := func(name string, c record.Return) {
			list(name, "directory %s MB in and %s out, of %s and %s; %s MB dirtied on disk", mb(c.DirectoryIn), mb(c.DirectoryOut), mb(c.In), mb(c.Out), mb(c.Dirtied))
		}
		w := all.FirstPage
		list(fmt.Sprintf("first pages, %s disk behind", disk), "%s of %s failed, median %s ms, longest %s ms", w.Failed, w.Scored, w.P50, w.Max)
		cost("  median catch-up", all.Median)
		cost("  largest", all.Most)
	}
	if b := r.BigOwner; b != nil {
		pages(fmt.Sprintf("pages of router %d's %d blocks", b.Router, b.Blocks), b.Own)
		list("  arrived in each 10 s", "%s", b.Arrived)
		list("  failed, asked in each 10 s", "%s", b.Failed)
		pages("pages of other owners", b.Others)
	}
	for _, a := range r.Attacks {
		list("named: "+a.Attack, "%s (observers' friends %s, others %s)", a.Share, a.Friends, a.Strangers)
	}
	if s := r.Startup; s != nil {
		stage := func(name string, w *Waits) {
			list(name, "half of the machines by %s ms, 90%% by %s, the last by %s", w.P50, w.P90, w.Max)
		}
		stage("start-up: launched", s.Launched)
		stage("  connected", s.Connected)
		stage("  routed", s.Routed)
		stage("  ready", s.Ready)
		list("  largest router", "%s MiB", s.MemoryKiB>>10)
	}
	if s := r.Restart; s != nil {
		w := s.Answered
		list("restart of all", "launched %s ms; of %s blocks half answered by %s ms, 99%% by %s, all by %s; %s never", s.Launched, w.Scored, w.P50, w.P99, w.Max, w.Failed)
		list("  its cost", "%s updates; directory %s bytes", s.Updates, s.DirectoryBytes)
	}
	list("largest router", "%s MiB", r.MemoryMiB)
	if c := r.Cost; c != nil {
		list("machines' CPU share", "mean %s, busiest %s, peak %s; saturated: %s", c.MeanHostCPU, r.HostCPU, c.PeakHostCPU, r.Saturated)
		list("  stolen by their hosts", "mean %s, worst machine %s", c.MeanStolen, c.WorstStolen)
		list("  idle and waiting for a disk", "mean %s", c.MeanDiskWait)
		list("cores", "routers %s (%s µs a packet), lab %s (%s µs), at %s packets/s", c.RouterCores, c.RouterUSPerPacket, c.LabCores, c.LabUSPerPacket, int(c.PacketsPerS))
		list("  routers' in the kernel", "%s", c.KernelCores)
	}
	if p := r.Packets; p != nil {
		list("packets", "%s carried, %s lost, %s overflowed a queue, %s too large", p.Carried, p.Lost, p.Overflowed, p.TooLarge)
		if c := r.Cost; c != nil {
			list("emulation", "%s µs late on average, %s over %s ms; %s dropped by kernels; up to %s Mbit/s from a machine",
				int(c.MeanLatenessUS), p.Late, record.LateAfter, c.SocketDrops+p.Unsent, c.BusiestRemoteMbit)
		}
	}
	return figures
}
