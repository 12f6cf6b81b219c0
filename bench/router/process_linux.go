package main

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"lanternwick.org/wick/internal/harness/launch"
)

// process is a program running in a router's namespace. Its readings are 0 once it has ended.
type process struct{ *launch.Process }

// start runs a program on the given processors, or on any if that is empty.
func (t *testbed) start(r int, cpus string, argv ...string) (*process, error) {
	if cpus != "" {
		argv = append([]string{"taskset", "-c", cpus}, argv...)
	}
	// Not launch.Command: see inside, whose threads end, and would take their programs with them.
	started, err := launch.Start(exec.Command("ip", append([]string{"netns", "exec", t.namespace(r)}, argv...)...), t.path(r, ".log"))
	if err != nil {
		return nil, err
	}
	p := &process{started}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.processes = append(t.processes, p)
	return p, nil
}

// cpu is the user and system time of all its threads.
func (p *process) cpu() time.Duration {
	const schedulerClock = 2
	var used unix.Timespec
	_ = unix.ClockGettime(int32(^p.PID()<<3|schedulerClock), &used)
	return time.Duration(used.Nano())
}

// rows returns the fields of each line of one of its files in /proc.
func (p *process) rows(name string) (rows [][]string) {
	text, _ := os.ReadFile(fmt.Sprintf("/proc/%d/%s", p.PID(), name))
	for row := range strings.Lines(string(text)) {
		rows = append(rows, strings.Fields(strings.Replace(row, ":", " ", 1)))
	}
	return rows
}

func number(text string, base int) float64 {
	n, _ := strconv.ParseUint(text, base, 64)
	return float64(n)
}

// privateMiB is its resident memory that no file backs.
func (p *process) privateMiB() float64 {
	for _, row := range p.rows("status") {
		if row[0] == "RssAnon" {
			return number(row[1], 10) / 1024
		}
	}
	return 0
}

// sleeps counts how often its threads have gone to sleep.
func (p *process) sleeps() (sum float64) {
	threads, _ := os.ReadDir(fmt.Sprintf("/proc/%d/task", p.PID()))
	for _, thread := range threads {
		for _, row := range p.rows("task/" + thread.Name() + "/status") {
			if row[0] == "voluntary_ctxt_switches" {
				sum += number(row[1], 10)
			}
		}
	}
	return sum
}

// sentBytes counts all that its namespace has put on links, with Ethernet headers.
func (p *process) sentBytes() (sum float64) {
	for _, row := range p.rows("net/dev") {
		if strings.HasPrefix(row[0], "to") {
			sum += number(row[9], 10)
		}
	}
	return sum
}

// kernelRoutes counts the IPv6 routes of its namespace.
func (p *process) kernelRoutes() int {
	for _, row := range p.rows("net/rt6_stats") {
		return int(number(row[3], 16))
	}
	return 0
}

func (p *process) awaitListening(port int) error {
	const listening = "0A"
	return poll(context.Background(), "a listener", 10*time.Second, func() bool {
		return slices.ContainsFunc(p.rows("net/tcp6"), func(row []string) bool {
			return strings.HasSuffix(row[1], fmt.Sprintf(":%04X", port)) && row[3] == listening
		})
	})
}
