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
)

// process is a program running in a router's namespace. Its readings are 0 once it has ended.
type process struct{ *exec.Cmd }

// start runs a program on the given processors, or on any if that is empty.
func (t *testbed) start(r int, cpus string, argv ...string) (*process, error) {
	log, err := os.OpenFile(t.path(r, ".log"), os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600)
	if err != nil {
		return nil, err
	}
	defer log.Close()
	if cpus != "" {
		argv = append([]string{"taskset", "-c", cpus}, argv...)
	}
	p := &process{exec.Command("ip", append([]string{"netns", "exec", t.namespace(r)}, argv...)...)}
	p.Stdout, p.Stderr = log, log
	if err := p.Start(); err != nil {
		return nil, err
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.processes = append(t.processes, p)
	return p, nil
}

func (p *process) kill() {
	_ = p.Process.Kill() // it may have ended already
	_ = p.Wait()
}

// cpu is the user and system time of all its threads.
func (p *process) cpu() time.Duration {
	const schedulerClock = 2
	var used unix.Timespec
	_ = unix.ClockGettime(int32(^p.Process.Pid<<3|schedulerClock), &used)
	return time.Duration(used.Nano())
}

// rows returns the fields of each line of one of its files in /proc.
func (p *process) rows(name string) (rows [][]string) {
	text, _ := os.ReadFile(fmt.Sprintf("/proc/%d/%s", p.Process.Pid, name))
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
