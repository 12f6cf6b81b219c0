package main

import (
	"bufio"
	"io"
	"strings"
	"time"

	"golang.org/x/term"

	"lanternwick.org/wick/internal/member/home"
)

// pastePause is longer than any gap between the lines of one paste.
const pastePause = 300 * time.Millisecond

func (a *app) interactive() bool { return term.IsTerminal(int(a.in.Fd())) }

// readPasted reads standard input, up to just past limit.
func (a *app) readPasted(prompt string, limit int, complete func(string) bool) (string, error) {
	in := io.LimitReader(a.in, int64(limit)+1)
	if a.interactive() {
		a.sayf("%s", prompt)
		return readTyped(in, complete), nil
	}
	data, err := io.ReadAll(in)
	if err == nil {
		data, err = home.PlainText(data)
	}
	return string(data), err
}

// readTyped stops at a pause after a complete text or an empty line. Stopping
// sooner would leave the rest of a pasted mail for the shell to run.
func readTyped(in io.Reader, complete func(string) bool) (text string) {
	lines := make(chan string)
	go func() { // ends with the process, as a terminal's Read cannot be interrupted
		defer close(lines)
		for scanner := bufio.NewScanner(in); scanner.Scan(); {
			lines <- scanner.Text()
		}
	}()
	var pause <-chan time.Time
	for {
		select {
		case <-pause:
			return text
		case line, open := <-lines:
			if !open {
				return text
			}
			if text, pause = text+line+"\n", nil; strings.TrimSpace(line) == "" || complete(text) {
				pause = time.After(pastePause)
			}
		}
	}
}
