// Package report judges the records of a run against the workload and the four promises, and writes
// the result as report.json and report.html. A nil figure was not measured.
package report

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"lanternwick.org/wick/lab/explain"
	"lanternwick.org/wick/lab/record"
	"lanternwick.org/wick/lab/workload"
)

// Millis is the workload's time.
type Millis = workload.Millis

// Report is the content of report.json. A null is a figure that was not measured, or a percentile that falls on a failed fetch.
//
//   - settings, shared_uplinks: the flags that were given and ToldUplinks, and whether a router's links shared a rate.
//   - broken, trouble, notes: broken promises, departures from the workload, and other remarks.
//   - fetches, loads, big_owner: failed fetches, waits and throughput, also for a router with 100 blocks or more. A load's
//     later pages stand apart, as NAME/later.
//   - total: the scored fetches of all loads together, and the share of their bytes that was delivered in time.
//   - limit: the least that the scored pages could have taken on these lines, with one round trip and no hiding.
//   - sites: the pages of each block that has 100 scored ones. The block with the worst slowest 1% comes first.
//   - reach: the pages between joined routers, and how many others had no reader, no holder or no path between them.
//   - splits: for each partition, the waits of the pages asked for before it, during it, in the 15 s of healing and after
//     those. Its backlog is the unscored pages that it kept waiting, timed from the heal.
//   - blackout: the same around the death of a tenth or more of the routers at once. recovering is the minute after their
//     return. Pages that a router with an empty disk read or held stand apart for five minutes, as emptied.
//   - ailing: the waits of pages while no router ails, in the 30 s after one began to, and from then on.
//   - returns: for routers that restart with a stale, old or empty disk, the time until a first page, and the bytes of
//     catching up.
//   - explanation: Where the time went, for the median and for slow or failed fetches.
//   - slow, errors: the waits of pages by their block's rank, their uplinks and the events near them, and the readers'
//     errors.
//   - links: the UDP bytes on all links for each page's worth of finished fetches, idle traffic included. For the link that
//     was sending longest, the share of its bytes that were documents of finished fetches.
//   - misdelivered, wrong_bytes: promise 1: fetches that reached a router with no genuine claim, or had a wrong byte.
//   - lost_claims, disagreements: promise 2: saved claims that no router ends up with, and routers that keep a worse claim
//     after being joined for 60 s.
//   - agreement, last_loser_ms, claims_saved: who differs after 30 s, how long after a heal a losing rival was reached, and
//     how long saving took.
//   - worst_repair_ms, longest_loop_ms: promise 3: the longest outage after a failure that has no other within 30 s, and
//     the longest loop.
//   - named, readers_named, attacks: promise 4: the share of holders and readers that each attack names. No routing-…
//     attack may beat blind by more than luck.
//   - episodes: the routing updates for each group of events under 10 s apart, until 30 s after its last.
//   - startup, restart: when machines had come how far at first, and when blocks answered after all routers had restarted.
//   - memory_mib, host_cpu, cost: the largest router's private memory, the busiest machine's mean CPU share, the CPU for
//     each packet, and each machine's stolen time.
//   - saturated: some machine passed 85% CPU over 10 s, 95% of memory, 1% of packets over 5 ms late, or 0.1% dropped. The
//     waits then describe the machine.
type Report struct {
	Workload string `json:"workload"`
	Source   string `json:"source"`
	Seed     uint64 `json:"seed"`
	Legs     *int   `json:"legs"`
	Routers  int    `json:"routers"`
	Blocks   int    `json:"blocks"`
	Followed int    `json:"blocks_followed"`
	Machines int    `json:"machines"`
	Host     string `json:"host"`

	Settings      []string `json:"settings"`
	SharedUplinks bool     `json:"shared_uplinks"`

	Broken  []string `json:"broken"`  // promises
	Trouble []string `json:"trouble"` // ways in which the workload was not played as written
	Notes   []string `json:"notes"`

	Fetches  map[string]map[int]*Waits `json:"fetches"`
	Loads    map[string]*LoadSummary   `json:"loads"`
	Total    Total                     `json:"total"`
	Limit    *Waits                    `json:"limit"`
	Sites    []Site                    `json:"sites"`
	Reach    *Reach                    `json:"reach"`
	BigOwner *BigOwner                 `json:"big_owner"`
	Splits   []Split                   `json:"splits"`
	Blackout *Blackout                 `json:"blackout"`
	Ailing   *Ailing                   `json:"ailing"`
	Returns  map[workload.Disk]Returns `json:"returns"`

	Misdelivered  int         `json:"misdelivered"`
	WrongBytes    int         `json:"wrong_bytes"`
	LostClaims    *int        `json:"lost_claims"`
	Disagreements *int        `json:"disagreements"`
	Agreement     []Agreement `json:"agreement"`
	ClaimsSaved   *Waits      `json:"claims_saved"`
	LastLoser     *Millis     `json:"last_loser_ms"`

	LongestLoop  *Millis   `json:"longest_loop_ms"`
	LoopsFormed  *int64    `json:"loops_formed"`
	WorstRepair  *Millis   `json:"worst_repair_ms"`
	MedianRepair *Millis   `json:"median_repair_ms"`
	Repairs      []Repair  `json:"repairs"`
	Episodes     []Episode `json:"episodes"`

	Updates        *int64 `json:"updates"`
	RoutingBytes   *int64 `json:"routing_bytes"`
	DirectoryBytes *int64 `json:"directory_bytes"`
	DeliveredBytes int64  `json:"delivered_bytes"`

	Links  *LinkUse `json:"links"`
	Alarms *Alarms  `json:"alarms"`

	Named   map[string]float64 `json:"named"`
	Attacks []record.Named     `json:"attacks"`
	// NamedBusy is Named among the holders whose demand fills a link of their leg.
	NamedBusy map[string]float64 `json:"named_busy"`
	// ReadersNamed is the same for readers: the block that a friend reads, or the router that reads a site.
	ReadersNamed map[string]*float64 `json:"readers_named"`
	Leaks        any                 `json:"leaks,omitempty"` // the attacks' own account, set by the caller

	MemoryMiB *float64        `json:"memory_mib"`
	HostCPU   *float64        `json:"host_cpu"`
	Saturated *bool           `json:"saturated"`
	Cost      *Cost           `json:"cost"`
	Packets   *record.Packets `json:"packets"`
	Startup   *Startup        `json:"startup"`
	Restart   *Restart        `json:"restart"`

	Explanation *Explanation `json:"explanation"`
	Slow        *Breakdown   `json:"slow"`
	Errors      []Tally      `json:"errors"`

	names    []string // of Loads, in the workload's order
	timeline timeline
	w        *workload.Workload
}

// ToldUplinks is the one setting in which the lab's routers differ from members' without a flag.
const ToldUplinks = "(uplink_mbit is set on every router)"

// judge holds what the checks share.
type judge struct {
	*Report
	run       *record.Run
	header    record.Header
	history   *workload.History
	steps     []workload.Event
	covered   Millis             // fetches with a later deadline are not scored
	outcomes  []outcome          // by fetch ID
	explainer *explain.Explainer // nil if the journals hold no strains
}

// Build checks a run.
func Build(run *record.Run) *Report {
	w, header := run.Workload, run.Journals[0].Header
	r := &Report{
		Workload: w.Name, Source: header.Source, Seed: header.Seed, Legs: header.Legs, Host: header.Host,
		Routers: len(w.Routers), Blocks: len(w.Blocks), Followed: len(w.Blocks), Machines: header.Machines,
		Settings: append([]string{}, header.Settings...), SharedUplinks: w.SharedUplinks,
		Broken: []string{}, Trouble: []string{}, Notes: []string{}, timeline: newTimeline(w), w: w,
	}
	if header.Blocks != nil {
		r.Followed = len(header.Blocks)
		r.Notes = append(r.Notes, fmt.Sprintf("only a sample of %d of the %d blocks was followed", r.Followed, r.Blocks))
	}
	if !w.UnknownUplinks {
		r.Settings = append(r.Settings, ToldUplinks)
	}
	j := &judge{Report: r, run: run, header: header, history: workload.NewHistory(w), steps: w.Steps()}
	j.checkJournals()
	j.findCoverage()
	j.matchFetches()
	j.scoreFetches()
	j.sumLoads()
	j.rankSites()
	j.divideByReach()
	j.checkDeliveries()
	j.checkClaims()
	j.checkRepairs()
	j.checkLeaks()
	j.findLimit()
	j.sumSamples()
	j.sumStartups()
	j.explainCauses()
	j.sumLinks()
	j.countAlarms()
	j.sumRestarts()
	j.explainEpisodes()
	j.explainBigOwner()
	j.explainSplits()
	j.explainBlackout()
	j.explainAiling()
	j.sumReturns()
	j.explainSlowFetches()
	return r
}

// Write builds the report of the run in the folders and leaves it in each.
func Write(dirs ...string) (*Report, error) {
	run, err := record.Read(dirs...)
	if err != nil {
		return nil, err
	}
	r := Build(run)
	return r, r.Save(dirs...)
}

// Save writes report.json and report.html into each folder, and slow.jsonl into the first.
func (r *Report) Save(dirs ...string) error {
	data, err := json.MarshalIndent(r, "", " ")
	var page bytes.Buffer
	err = errors.Join(err, r.writePage(&page), r.saveSlow(dirs[0]))
	for _, dir := range dirs {
		err = errors.Join(err,
			os.WriteFile(filepath.Join(dir, "report.json"), append(data, '\n'), 0o644),
			os.WriteFile(filepath.Join(dir, "report.html"), page.Bytes(), 0o644))
	}
	return err
}

// saveSlow writes a line for each slow or failed fetch.
func (r *Report) saveSlow(dir string) error {
	var lines bytes.Buffer
	for _, account := range cmp.Or(r.Explanation, new(Explanation)).slow {
		if err := json.NewEncoder(&lines).Encode(account); err != nil {
			return err
		}
	}
	return os.WriteFile(filepath.Join(dir, "slow.jsonl"), lines.Bytes(), 0o644)
}

// Err is nil only if every promise held and the workload was played as written.
func (r *Report) Err() error {
	switch {
	case len(r.Broken) > 0:
		return fmt.Errorf("a promise was broken: %s", r.Broken[0])
	case len(r.Trouble) > 0:
		return fmt.Errorf("the run did not go as the workload says: %s", r.Trouble[0])
	}
	return nil
}

func (j *judge) breaks(promise int, format string, args ...any) {
	j.Broken = append(j.Broken, fmt.Sprintf("promise %d: ", promise)+fmt.Sprintf(format, args...))
}

// gather joins one kind of entry from all journals.
func gather[E any](run *record.Run, entries func(*record.Journal) []E) []E {
	var all []E
	for _, journal := range run.Journals {
		all = append(all, entries(journal)...)
	}
	return all
}

func (j *judge) followed(block int) bool {
	_, found := slices.BinarySearch(j.header.Blocks, block)
	return found || j.header.Blocks == nil
}

func (j *judge) checkJournals() {
	if missing := j.Machines - len(j.run.Journals); missing > 0 {
		j.Trouble = append(j.Trouble, fmt.Sprintf("%d of %d journals are missing, so their fetches count as failed", missing, j.Machines))
	}
	for _, journal := range j.run.Journals {
		prefix := ""
		if j.Machines > 1 {
			prefix = fmt.Sprintf("machine %d: ", journal.Header.Machine)
		}
		if len(journal.Ends) == 0 {
			j.Trouble = append(j.Trouble, prefix+"the journal stops before the end of the run")
		}
		for _, note := range journal.Notes {
			if note.Trouble {
				j.Trouble = append(j.Trouble, fmt.Sprintf("%sat %d ms: %s", prefix, note.At, note.Text))
			} else if !slices.Contains(j.Notes, note.Text) {
				j.Notes = append(j.Notes, note.Text)
			}
		}
	}
	j.Trouble, j.Notes = abridge(j.Trouble), abridge(j.Notes)
}

func abridge(lines []string) []string {
	const keep = 40
	if len(lines) <= keep {
		return lines
	}
	return append(lines[:keep:keep], fmt.Sprintf("and %d more in the journals", len(lines)-keep))
}

// add sums figures of which either may not have been measured.
func add[T int | int64](sum **T, n *T) {
	if n == nil {
		return
	}
	if *sum == nil {
		*sum = new(T)
	}
	**sum += *n
}

// raise keeps the greatest of the figures measured.
func raise[T Millis | float64](greatest **T, n T) {
	if *greatest == nil || n > **greatest {
		*greatest = &n
	}
}
