package run

import (
	"bytes"
	"compress/gzip"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"os/signal"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/core/node"
	"lanternwick.org/wick/internal/harness/launch"
	"lanternwick.org/wick/internal/harness/localmesh"
	"lanternwick.org/wick/internal/harness/long"
	"lanternwick.org/wick/internal/router/daemon"
	"lanternwick.org/wick/lab/observe"
	"lanternwick.org/wick/lab/place"
	"lanternwick.org/wick/lab/record"
	"lanternwick.org/wick/lab/report"
	"lanternwick.org/wick/lab/site"
	"lanternwick.org/wick/lab/workload"
)

// programs holds wick, and this test under two further names.
var programs string

const (
	labRouterName = "lab-router"
	gullibleName  = "gullible-wick"
)

func TestMain(m *testing.M) {
	var err error
	switch filepath.Base(os.Args[0]) {
	case labRouterName:
		ctx, _ := signal.NotifyContext(context.Background(), syscall.SIGTERM)
		err = ServeLabRouter(ctx, os.Args[1])
	case gullibleName:
		err = gullibleWick()
	default:
		err = linkAndTest(m)
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func linkAndTest(m *testing.M) (err error) {
	if programs, err = os.MkdirTemp("", "programs"); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(programs)) }()
	defer launch.RemoveWick()
	self, err := os.Executable()
	err = errors.Join(err, os.Symlink(self, filepath.Join(programs, labRouterName)), os.Symlink(self, filepath.Join(programs, gullibleName)))
	if err == nil && m.Run() != 0 {
		return errors.New("tests failed")
	}
	return err
}

type believesAnything struct{ claim.Signatures }

func (believesAnything) Signed(claim.Network, *claim.Record) bool { return true }

// gullibleWick is wick with a planted fault: its router checks no signatures.
func gullibleWick() error {
	if os.Args[1] != "run" {
		return syscall.Exec(filepath.Join(filepath.Dir(os.Args[0]), "wick"), os.Args, os.Environ())
	}
	return daemon.Run(context.Background(), os.Args[3], daemon.Options{Configure: func(c *node.Config) { c.Verifier = believesAnything{} }})
}

// ring is eight routers, each a friend of the two nearest on either side. Block i is held by router i,
// and block 4 is unclaimed.
func ring(duration workload.Millis, events ...workload.Event) *workload.Workload {
	w := &workload.Workload{
		Format: workload.Version, Name: "ring", Duration: duration, Routers: []int{0, 1, 2, 3, 4, 5, 3, 0}, Observers: []int{5}, Events: events,
		Blocks: []workload.Block{{Services: 2, Holders: []int{0, 7}}, {Services: 1, Holders: []int{1}}, {Services: 2, Holders: []int{2}}, {Services: 1, Holders: []int{3}}, {Services: 1}},
		Loads: []workload.Load{{
			Name: "main", End: duration / 2, PerS: 20, Blocks: workload.BlockRange{Count: 5}, Sizes: []workload.Size{{Bytes: 51200, Weight: 1}},
			Deadline: duration / 2, Seed: 1,
		}},
	}
	way := workload.Direction{DelayUS: 3000, JitterUS: 500, LossPPM: 1000, RateKbit: 100_000}
	for a := range w.Routers {
		for _, b := range []int{(a + 1) % 8, (a + 2) % 8} {
			w.Links = append(w.Links, workload.Link{A: min(a, b), B: max(a, b), AToB: way, BToA: way})
		}
	}
	return w
}

var linkWick = sync.OnceValue(func() error {
	path, err := launch.Wick()
	goFirst() // but not the compiler
	return errors.Join(err, os.Symlink(path, filepath.Join(programs, "wick")))
})

// goFirst puts this program and the routers that it starts ahead of other packages' tests, where the user may.
// A run is judged as if it had the machine to itself, and needs little of it. The links stay ahead of the routers.
func goFirst() {
	const niceness = -12
	threads, _ := os.ReadDir("/proc/self/task")
	for _, thread := range threads {
		if id, err := strconv.Atoi(thread.Name()); err == nil {
			_ = syscall.Setpriority(syscall.PRIO_PROCESS, id, niceness) // without the right, it takes its turn
		}
	}
}

// inMemory returns a folder for routers' disks. On a real disk, other tests' writes can delay a router's restart for many seconds.
func inMemory(t *testing.T) string {
	dir, err := os.MkdirTemp("/dev/shm", "wick-lab-")
	if err != nil {
		return t.TempDir()
	}
	t.Cleanup(func() { _ = os.RemoveAll(dir) })
	return dir
}

func optionsFor(t *testing.T, w *workload.Workload, wick string) Options {
	if err := linkWick(); err != nil {
		t.Fatal(err)
	}
	return Options{
		Workload: w, Out: t.TempDir(), Disks: inMemory(t), Wick: filepath.Join(programs, wick), Observed: []int{1, 2},
		LabRouter: []string{filepath.Join(programs, labRouterName)}, Seed: 1, Warmup: time.Minute, Progress: t.Output(),
	}
}

func expectNoProcessUses(t *testing.T, dir string) {
	t.Helper()
	paths, _ := filepath.Glob("/proc/*/cmdline")
	for _, path := range paths {
		if line, _ := os.ReadFile(path); bytes.Contains(line, []byte(dir)) {
			t.Errorf("left behind: %q", line)
		}
	}
}

func TestEveryKindOfEventOnTwoMachines(t *testing.T) {
	long.Heavy(t)
	t.Parallel()
	w := ring(24_000,
		workload.Event{At: 100, Do: workload.Forge, Block: 0, Router: 4},
		workload.Event{At: 200, Do: workload.Kill, Router: 1},
		workload.Event{At: 200, Do: workload.Kill, Router: 2},
		workload.Event{At: 300, Do: workload.Pause, Router: 5},
		workload.Event{At: 400, Do: workload.Cut, Link: 14, From: new(7)},
		workload.Event{At: 1000, Do: workload.Restart, Router: 1, Disk: workload.DiskOld},
		workload.Event{At: 1000, Do: workload.Restart, Router: 2, Disk: workload.DiskEmpty},
		workload.Event{At: 2000, Do: workload.Resume, Router: 5},
		workload.Event{At: 2000, Do: workload.Restore, Link: 14},
		workload.Event{At: 2000, Do: workload.Kill, Router: 4},
		workload.Event{At: 2100, Do: workload.Claim, Block: 4, Router: 4},
		workload.Event{At: 2200, Do: workload.Restart, Router: 4, Disk: workload.DiskKept},
		workload.Event{At: 2500, Do: workload.Flap, Router: 7, Down: 500, Up: 500, Count: 1},
		workload.Event{At: 3000, Do: workload.Partition, Side: []int{0, 1, 2, 3}},
		workload.Event{At: 3100, Do: workload.Rival, Block: 3, Router: 6},
		workload.Event{At: 4000, Do: workload.Heal})
	if err := w.Validate(); err != nil {
		t.Fatal(err)
	}
	hosts := []string{localmesh.FreeAddress(), localmesh.FreeAddress()}
	var machines errgroup.Group
	var outs, disks []string
	for index := range hosts {
		options := optionsFor(t, w, "wick")
		options.Hosts, options.Index, options.Restart = hosts, index, true
		outs, disks = append(outs, options.Out), append(disks, options.Disks)
		machines.Go(func() error { return Play(t.Context(), options) })
	}
	if err := machines.Wait(); err != nil {
		t.Fatal(err)
	}
	records, err := record.Read(outs...)
	if err != nil {
		t.Fatal(err)
	}
	r := report.Build(records)
	if main := r.Loads["main"]; r.Err() != nil || main.Scored < 100 || main.Failed > 0 || main.Skipped == 0 {
		t.Errorf("verdict %v; fetches %+v; the slowest %+v", r.Err(), main, r.Explanation.Culprits)
	}
	if p := r.Packets; r.ClaimsSaved.Scored != 3 || r.LostClaims == nil || *r.Updates == 0 || p.Cut == 0 || p.Lost == 0 || p.RemoteHeard == 0 {
		t.Errorf("%d claims saved, want the new, the rival and the repeated one; packets %+v", r.ClaimsSaved.Scored, p)
	}
	if got := r.Restart.Answered; got.Scored < 4 || got.Failed > 0 {
		t.Errorf("after the restart of all: %+v", got)
	}
	if _, logs, err := observe.Load(outs...); err != nil || len(logs) != 1 || len(logs[0].Updates) == 0 {
		t.Errorf("the observer left %d logs (%v)", len(logs), err)
	}
	for _, dir := range disks {
		expectNoProcessUses(t, dir)
	}
}

func TestDocumentsLaterPagesASleeperAndAGradualCut(t *testing.T) {
	long.Test(t)
	t.Parallel()
	const sleeper = 6
	w := ring(24_000,
		workload.Event{Do: workload.Kill, Router: sleeper},
		workload.Event{At: 2000, Do: workload.Partition, Side: []int{0, 1, 2, 3}},
		workload.Event{At: 2500, Do: workload.Heal},
		workload.Event{At: 3000, Do: workload.Restart, Router: sleeper, Disk: workload.DiskKept, StalePercent: 100})
	w.Loads[0].End, w.Loads[0].Blocks.Count = 6000, 4
	w.Duration = w.Loads[0].End + w.Loads[0].Deadline
	w.Loads[0].Reading = workload.Reading{Documents: 3, UniquePercent: 20, TextPercent: 50, Ramp: 1000, LaterPercent: 50, LaterAfter: 1000}
	w.CutGradually(1000)
	options := optionsFor(t, w, "wick")
	if err := Play(t.Context(), options); err != nil {
		t.Fatal(err)
	}
	r, err := report.Write(options.Out)
	if err != nil {
		t.Fatal(err)
	}
	if first, later := r.Loads["main"], r.Loads["main/later"]; r.Err() != nil || first.Scored < 50 || later.Scored < 20 || first.Failed+later.Failed > 0 {
		t.Errorf("verdict %v; first pages %+v; later ones %+v", r.Err(), first, later)
	}
}

func TestReaderAcceptsProseThatIsCompressedOnTheWay(t *testing.T) {
	f := workload.Fetch{ID: 9, Bytes: 100_000, Document: 1, Text: true}
	for extra, want := range map[int64]error{0: nil, 1: errWrongBytes, -1: io.EOF} {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set(routerHeader, "1")
			w.Header().Set("Content-Encoding", "gzip")
			packer := gzip.NewWriter(w)
			_, _ = io.CopyN(packer, site.Body(f), int64(f.Bytes)+extra)
			packer.Close()
		}))
		r := newReader(f, time.Now(), "", "a.wick", func(int) {})
		r.transport.Proxy = http.ProxyURL(&url.URL{Scheme: "http", Host: server.Listener.Addr().String()})
		if err := r.attempt(t.Context()); !errors.Is(err, want) {
			t.Errorf("with %d bytes more: got %v, want %v", extra, err, want)
		}
		server.Close()
	}
}

func TestForgerFoolsRoutersThatCheckNothingAndIsCaught(t *testing.T) {
	long.Heavy(t)
	t.Parallel()
	options := optionsFor(t, ring(10_000, workload.Event{Do: workload.Forge, Block: 1, Router: 4}), gullibleName)
	if err := Play(t.Context(), options); err != nil {
		t.Fatal(err)
	}
	r, err := report.Write(options.Out)
	if err != nil || r.Misdelivered == 0 || !strings.Contains(fmt.Sprint(r.Err()), "reached router 4") {
		t.Errorf("error %v, verdict %v", err, r.Err())
	}
}

func TestTheDoorOfBlocksOfNoLegsIsSeenToBeWithdrawn(t *testing.T) {
	long.Heavy(t)
	t.Parallel()
	w := ring(20_000, workload.Event{At: 3000, Do: workload.Kill, Router: 2})
	w.Loads = nil
	options := optionsFor(t, w, "wick")
	options.Legs = new(0)
	if err := Play(t.Context(), options); err != nil {
		t.Fatal(err)
	}
	r, err := report.Write(options.Out)
	if err != nil {
		t.Fatal(err)
	}
	if got := r.Episodes[0].Withdrawal; r.Err() != nil || got.Blocks != 1 || got.Dropped == nil || *got.Routers != 7 || *got.UpdatesEach == 0 {
		t.Errorf("verdict %v; %+v", r.Err(), got)
	}
}

func TestInterruptedRunLeavesARecordAndNoProcess(t *testing.T) {
	long.Test(t)
	t.Parallel()
	options := optionsFor(t, ring(60_000), "wick")
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
	defer cancel()
	if err := Play(ctx, options); err == nil {
		t.Error("no error")
	}
	if r, err := report.Write(options.Out); err != nil || len(r.Trouble) == 0 {
		t.Errorf("error %v, or no trouble reported", err)
	}
	expectNoProcessUses(t, options.Disks)
}

func TestAMachineWithNoFetchLeftStaysForTheOthers(t *testing.T) {
	long.Heavy(t)
	t.Parallel()
	w := ring(1000)
	w.Loads[0].End, w.Loads[0].PerS, w.Loads[0].Deadline, w.Loads[0].Sizes[0].Bytes = 1000, 1, 60_000, 1<<20
	w.Loads[0].Blocks = workload.BlockRange{First: 1, Count: 1}
	for i := range w.Links {
		w.Links[i].AToB.RateKbit, w.Links[i].BToA.RateKbit = 2000, 2000
	}
	for placed := place.Routers(w, 2).Machine; placed[w.Fetches()[0].Client] == placed[1]; placed = place.Routers(w, 2).Machine {
		w.Loads[0].Seed++
	}
	if r := playOnTwo(t, w); r.Err() != nil || r.Loads["main"].Scored != 1 || r.Loads["main"].Failed > 0 {
		t.Errorf("verdict %v; fetches %+v", r.Err(), r.Loads["main"])
	}
}

func playOnTwo(t *testing.T, w *workload.Workload) *report.Report {
	var machines errgroup.Group
	hosts, outs := []string{localmesh.FreeAddress(), localmesh.FreeAddress()}, []string(nil)
	for index := range hosts {
		options := optionsFor(t, w, "wick")
		options.Hosts, options.Index, outs = hosts, index, append(outs, options.Out)
		machines.Go(func() error { return Play(t.Context(), options) })
	}
	err := machines.Wait()
	r, reportErr := report.Write(outs...)
	if err = errors.Join(err, reportErr); err != nil {
		t.Fatal(err)
	}
	return r
}

func TestSparesAreLeftOutBeforeTheStartAndListed(t *testing.T) {
	long.Heavy(t)
	t.Parallel()
	w, hosts := ring(8000), []string{localmesh.FreeAddress(), localmesh.FreeAddress(), localmesh.FreeAddress()}
	var machines sync.WaitGroup
	outs, results := make([]string, len(hosts)), make([]error, len(hosts))
	for index := range hosts {
		options := optionsFor(t, w, "wick")
		options.Hosts, options.Index, options.Spares, outs[index] = hosts, index, 1, options.Out
		machines.Go(func() { results[index] = Play(t.Context(), options) })
	}
	machines.Wait()
	spare := slices.Index(results, ErrLeftOut)
	if spare < 0 || errors.Join(slices.Delete(slices.Clone(results), spare, spare+1)...) != nil {
		t.Fatalf("the machines ended with %v", results)
	}
	r, err := report.Write(outs...)
	if err != nil {
		t.Fatal(err)
	}
	if r.Err() != nil || r.Machines != 2 || r.Loads["main"].Failed > 0 || len(r.Cost.Stolen) != 2 || !strings.Contains(fmt.Sprint(r.Notes), "start: "+hosts[spare]) {
		t.Errorf("verdict %v on %d machines; fetches %+v; notes %q", r.Err(), r.Machines, r.Loads["main"], r.Notes)
	}
}

func TestTheFirstMachineKeepsItsPortAfterChoosing(t *testing.T) {
	hosts := []string{localmesh.FreeAddress(), localmesh.FreeAddress()}
	first := newMachine(Options{Workload: ring(1000), Hosts: hosts, Spares: 1, Progress: t.Output()})
	second := newMachine(first.Options)
	second.Index = 1
	var err error
	if first.listener, err = first.listen(); err != nil {
		t.Fatal(err)
	}
	defer first.listener.Close()
	var other errgroup.Group
	other.Go(func() error {
		if _, err := second.volunteer(t.Context(), fitness{Run: "one", Machine: 1}); err != nil {
			return err
		}
		conn, err := net.Dial("tcp", hosts[0])
		if err != nil {
			return err
		}
		return conn.Close()
	})
	_, err = first.choose(t.Context(), fitness{Run: "one"})
	if err = errors.Join(err, other.Wait()); err != nil {
		t.Fatal(err)
	}
	conn, err := first.listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	conn.Close()
}

func TestTheAbsentAndThenTheWorstAreLeftOut(t *testing.T) {
	hosts := []string{"alder", "birch", "cedar", "elm", "fir"}
	tested := map[int]fitness{0: {Machine: 0, Round: time.Millisecond, Stolen: 0.4}, 1: {Machine: 1, Round: time.Second}, 3: {Machine: 3}, 4: {Machine: 4, Round: time.Minute}}
	got, err := selectFittest(hosts, tested, 3)
	if err != nil || !slices.Equal(got.Kept, []int{1, 3}) || !strings.Contains(got.Note, "cedar (did not call); alder (40% stolen, 1000 µs a round); fir") {
		t.Errorf("got %+v, %v", got, err)
	}
	if got, err := selectFittest(hosts, tested, 0); err == nil || got.Kept != nil {
		t.Errorf("with too few machines: %+v", got)
	}
}

func TestReaderNoticesAnyWrongByte(t *testing.T) {
	f := workload.Fetch{ID: 9, Block: 2, Service: 1, Bytes: 100_000}
	content := func(block, service, id int) []byte {
		data, _ := io.ReadAll(io.LimitReader(site.Body(workload.Fetch{ID: id, Block: block, Service: service}), int64(f.Bytes)))
		return data
	}
	right := content(2, 1, 9)
	lastFlipped := slices.Clone(right)
	lastFlipped[f.Bytes-1] ^= 1
	for name, c := range map[string]struct {
		body []byte
		want error
	}{
		"right": {right, nil}, "short": {right[1:], errWrongBytes}, "cut": {right[:500], io.EOF}, "flipped": {lastFlipped, errWrongBytes},
		"long": {append(slices.Clone(right), 0), errWrongBytes}, "other block": {content(3, 1, 9), errWrongBytes}, "other service": {content(2, 0, 9), errWrongBytes}, "other fetch": {content(2, 1, 8), errWrongBytes},
	} {
		if err := newReader(f, time.Now(), "", "", func(int) {}).compare(bytes.NewReader(c.body)); !errors.Is(err, c.want) {
			t.Errorf("%s: got %v, want %v", name, err, c.want)
		}
	}
}
