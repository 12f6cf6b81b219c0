package run

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"net"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/procfs"

	"lanternwick.org/wick/lab/shape"
	"lanternwick.org/wick/lab/site"
	"lanternwick.org/wick/lab/workload"
)

// The test is like a run: many threads wake often, for little work. Hosts steal time when a core
// wakes, so a test that kept cores busy would find nothing; see journal/lab-machines.md.
const (
	fitnessThreads = 3 // for each core
	fitnessNap     = 300 * time.Microsecond
	fitnessWork    = 64 << 10 // random bytes to make
)

// fitness is how a machine did in the test before the start.
type fitness struct {
	Run     string // the fingerprint
	Machine int
	// Round is the mean time for a nap and its work.
	Round  time.Duration
	Stolen float64
}

// selection is the first machine's answer to all.
type selection struct {
	Kept []int  // places in the list of hosts, ascending
	Note string // for the report
}

// leaveOutSpares tests this machine, and narrows Hosts and Index to the fittest.
func (m *machine) leaveOutSpares(ctx context.Context) (note string, err error) {
	own := measureFitness(m.SpareTest)
	own.Run, own.Machine = m.fingerprint(), m.Index
	m.say("tested: %v", own)
	var chosen selection
	if m.Index == 0 {
		chosen, err = m.choose(ctx, own)
	} else {
		chosen, err = m.volunteer(ctx, own)
	}
	if err != nil {
		return "", fmt.Errorf("choosing the machines to leave out: %w", err)
	}
	var hosts []string
	for index, host := range m.Hosts {
		if slices.Contains(chosen.Kept, index) {
			hosts = append(hosts, host)
		}
	}
	m.say("%s", chosen.Note)
	if m.Hosts, m.Index = hosts, slices.Index(hosts, m.Hosts[m.Index]); m.Index < 0 {
		return "", ErrLeftOut
	}
	return chosen.Note, nil
}

func (f fitness) String() string {
	return fmt.Sprintf("%.0f%% stolen, %d µs a round", 100*f.Stolen, f.Round.Microseconds())
}

func measureFitness(length time.Duration) (f fitness) {
	start, stolenBefore := time.Now(), stolenSeconds()
	cores := runtime.NumCPU()
	defer shape.AddProcessors(fitnessThreads * cores)()
	var rounds atomic.Int64
	var working sync.WaitGroup
	for range fitnessThreads * cores {
		working.Go(func() {
			random, work := site.Body(workload.Fetch{}), make([]byte, fitnessWork)
			for ; time.Since(start) < length; rounds.Add(1) {
				_, _ = random.Read(work) // never fails
				shape.Sleep(fitnessNap)
			}
		})
	}
	working.Wait()
	f.Round = time.Since(start) * time.Duration(fitnessThreads*cores) / time.Duration(max(rounds.Load(), 1))
	f.Stolen = (stolenSeconds() - stolenBefore) / time.Since(start).Seconds() / float64(cores)
	return f
}

// stolenSeconds is how long the host has kept this machine's cores waiting, or 0 if that is not known.
func stolenSeconds() float64 {
	if fs, err := procfs.NewDefaultFS(); err == nil {
		if stat, err := fs.Stat(); err == nil {
			return stat.CPUTotal.Steal
		}
	}
	return 0
}

// choose hears the other machines until all have called or the time is up, and answers them.
func (m *machine) choose(ctx context.Context, own fitness) (selection, error) {
	ctx, cancel := context.WithTimeout(ctx, preparationLimit)
	defer cancel()
	type application struct {
		fitness
		conn net.Conn
	}
	applications := make(chan application)
	hear := func(conn net.Conn) {
		context.AfterFunc(ctx, func() { time.AfterFunc(answerGrace, func() { conn.Close() }) })
		a := application{conn: conn}
		line, err := bufio.NewReader(conn).ReadSlice('\n')
		if err != nil || json.Unmarshal(line, &a.fitness) != nil || a.Run != own.Run || a.Machine <= 0 || a.Machine >= len(m.Hosts) {
			m.say("ignoring %v: its workload, seed, flags, host list or version differs", conn.RemoteAddr())
			return
		}
		select {
		case applications <- a:
		case <-ctx.Done():
		}
	}
	var hearing sync.WaitGroup
	hearing.Go(func() { serveEach(m.listener, hear) })
	tested, callers := map[int]fitness{0: own}, []net.Conn(nil)
	for len(tested) < len(m.Hosts) && ctx.Err() == nil {
		select {
		case a := <-applications:
			tested[a.Machine], callers = a.fitness, append(callers, a.conn)
		case <-ctx.Done():
		}
	}
	// Later calls are for the run itself, and wait for it. Deadlines fail only on a closed listener.
	_ = m.listener.SetDeadline(time.Now())
	hearing.Wait()
	_ = m.listener.SetDeadline(time.Time{})
	chosen, err := selectFittest(m.Hosts, tested, m.Spares)
	for _, conn := range callers {
		_ = json.NewEncoder(conn).Encode(chosen) // a machine that misses it is missed at the next meeting
		conn.Close()
	}
	return chosen, err
}

// selectFittest leaves out the machines that did not call, then those that lost most time, and among equals the slowest.
func selectFittest(hosts []string, tested map[int]fitness, spares int) (selection, error) {
	var ranked []fitness
	var leftOut []string
	for index, host := range hosts {
		if f, called := tested[index]; called {
			ranked = append(ranked, f)
		} else {
			leftOut = append(leftOut, host+" (did not call)")
		}
	}
	needed := len(hosts) - spares
	if len(ranked) < needed {
		note := fmt.Sprintf("%d machines are needed, which is too many without %s", needed, strings.Join(leftOut, "; "))
		return selection{Note: note}, errors.New(note)
	}
	slices.SortStableFunc(ranked, func(a, b fitness) int {
		return cmp.Or(cmp.Compare(math.Round(100*a.Stolen), math.Round(100*b.Stolen)), cmp.Compare(a.Round, b.Round))
	})
	var s selection
	for _, f := range ranked[:needed] {
		s.Kept = append(s.Kept, f.Machine)
	}
	for _, f := range slices.Backward(ranked[needed:]) {
		leftOut = append(leftOut, fmt.Sprintf("%s (%v)", hosts[f.Machine], f))
	}
	slices.Sort(s.Kept)
	s.Note = fmt.Sprintf("%d of %d machines were left out before the start: %s. Of the rest, the median was %v, and the worst %v",
		spares, len(hosts), strings.Join(leftOut, "; "), ranked[needed/2], ranked[needed-1])
	return s, nil
}

// volunteer tells the first machine how this one did, and waits for its answer.
func (m *machine) volunteer(ctx context.Context, own fitness) (chosen selection, err error) {
	ctx, cancel := context.WithTimeout(ctx, 2*preparationLimit)
	defer cancel()
	err = keepTrying(ctx, func() error {
		conn, err := m.call(ctx, 0)
		if err != nil {
			return err
		}
		defer conn.Close()
		defer context.AfterFunc(ctx, func() { conn.Close() })()
		return cmp.Or(json.NewEncoder(conn).Encode(own), json.NewDecoder(conn).Decode(&chosen))
	})
	if err == nil && chosen.Kept == nil {
		err = errors.New(chosen.Note)
	}
	return chosen, err
}
