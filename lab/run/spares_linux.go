package run

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"runtime"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// Each core's test is like a share of a run: a little work, at a steady beat.
const (
	fitnessBeat = time.Millisecond
	fitnessWork = 384 << 10 // random bytes to make
)

// fitness is how a machine did in the test before the start.
type fitness struct {
	Run     string // the fingerprint
	Machine int
	// Lateness is the mean time from a beat to the end of its work, so stalls count by the square of their length.
	Lateness time.Duration
	Stolen   float64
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
	return fmt.Sprintf("%.1f ms late, %.0f%% stolen", f.Lateness.Seconds()*1000, 100*f.Stolen)
}

func measureFitness(length time.Duration) (f fitness) {
	start, stolenBefore := time.Now(), stolenSeconds()
	cores, beats := runtime.NumCPU(), max(length/fitnessBeat, 1)
	lateness := make([]time.Duration, cores)
	var working sync.WaitGroup
	for core := range cores {
		working.Go(func() {
			random, work := document(0, 0, core), make([]byte, fitnessWork)
			for beat := range beats {
				due := start.Add(beat * fitnessBeat)
				pause := unix.NsecToTimespec(int64(time.Until(due)))
				_ = unix.Nanosleep(&pause, nil) // fails at once if it is time
				if time.Since(start) < length { // a machine that falls behind must not hold up the others
					_, _ = random.Read(work) // never fails
				}
				lateness[core] += max(time.Since(due), 0)
			}
		})
	}
	working.Wait()
	for _, sum := range lateness {
		f.Lateness += sum / beats / time.Duration(cores)
	}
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
	listener, err := m.listen()
	if err != nil {
		return selection{}, err
	}
	ctx, cancel := context.WithTimeout(ctx, preparationLimit)
	defer cancel()
	type application struct {
		fitness
		conn net.Conn
	}
	applications := make(chan application)
	go serveEach(listener, func(conn net.Conn) {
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
	})
	tested, callers := map[int]fitness{0: own}, []net.Conn(nil)
	for len(tested) < len(m.Hosts) && ctx.Err() == nil {
		select {
		case a := <-applications:
			tested[a.Machine], callers = a.fitness, append(callers, a.conn)
		case <-ctx.Done():
		}
	}
	listener.Close() // before any machine goes on to call the next one on this port
	chosen, err := selectFittest(m.Hosts, tested, m.Spares)
	for _, conn := range callers {
		_ = json.NewEncoder(conn).Encode(chosen) // a machine that misses it is missed at the next meeting
		conn.Close()
	}
	return chosen, err
}

// selectFittest leaves out the machines that did not call, and then the latest.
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
	slices.SortStableFunc(ranked, func(a, b fitness) int { return cmp.Compare(a.Lateness, b.Lateness) })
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
