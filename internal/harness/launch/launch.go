// Package launch starts and ends real programs for the demo, the tests, the lab and the benchmarks.
package launch

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
)

// Command makes a program that dies with ctx. On Linux it also dies with this process, and a terminal's signals miss it.
func Command(ctx context.Context, program string, args ...string) *exec.Cmd {
	command := exec.CommandContext(ctx, program, args...)
	command.SysProcAttr = attributes()
	return command
}

// Output runs a command and returns what it printed, even if it fails. The error then quotes its complaint.
func Output(command *exec.Cmd) (string, error) {
	var complaint bytes.Buffer
	command.Stderr = &complaint
	out, err := command.Output()
	if err != nil {
		err = fmt.Errorf("%s %.200s: %w: %s", filepath.Base(command.Path), strings.Join(command.Args[1:], " "), err, bytes.TrimSpace(complaint.Bytes()))
	}
	return string(out), err
}

// LastLine returns the last line of a text that is not blank. A wick command prints its result there.
func LastLine(text string) string {
	text = strings.TrimSpace(text)
	return text[strings.LastIndexByte(text, '\n')+1:]
}

// Process is a program that runs in the background, from its start to its end.
type Process struct {
	process *os.Process
	log     string
	exited  chan struct{}
	err     error
}

// Start runs a command in the background, and appends what it prints to the file at logPath.
func Start(command *exec.Cmd, logPath string) (*Process, error) {
	log, err := os.OpenFile(logPath, os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600)
	if err != nil {
		return nil, err
	}
	defer log.Close()
	command.Stdout, command.Stderr = log, log
	if err := command.Start(); err != nil {
		return nil, err
	}
	p := &Process{process: command.Process, log: logPath, exited: make(chan struct{})}
	go func() {
		p.err = command.Wait()
		close(p.exited)
	}()
	return p, nil
}

// PID is the system's number for the process.
func (p *Process) PID() int { return p.process.Pid }

// Signal fails if the process has ended.
func (p *Process) Signal(signal os.Signal) error { return p.process.Signal(signal) }

// Exited is closed once the process has ended.
func (p *Process) Exited() <-chan struct{} { return p.exited }

// Wait returns once the process has ended, and says how.
func (p *Process) Wait() error {
	<-p.exited
	return p.err
}

// Kill ends the process without warning, and returns once it is gone.
func (p *Process) Kill() {
	_ = p.process.Kill() // it may have ended already
	<-p.exited
}

// Log returns all that it has printed, after whatever was in its log before.
func (p *Process) Log() string {
	text, _ := os.ReadFile(p.log) // a log that was removed reads as empty
	return string(text)
}
