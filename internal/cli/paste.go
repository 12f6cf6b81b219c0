package cli

import (
	"bufio"
	"bytes"
	"io"
	"os"
	"strings"
	"time"

	"golang.org/x/term"

	"lanternwick.org/wick/internal/member/config"
)

// pastePause is longer than any gap between the lines of one paste.
const pastePause = 300 * time.Millisecond

func (a *app) interactive() bool { return a.typed != nil || isTerminal(a.in) }

func isTerminal(stream any) bool {
	file, ok := stream.(*os.File)
	return ok && term.IsTerminal(int(file.Fd()))
}

// readPasted reads standard input, up to just past limit.
func (a *app) readPasted(prompt string, limit int, complete func(string) bool) (string, error) {
	if a.interactive() {
		a.sayf("%s", prompt)
		if a.typed == nil {
			a.typed = linesOf(a.in)
		}
		return readTyped(a.typed, limit, complete), nil
	}
	data, err := io.ReadAll(io.LimitReader(a.in, int64(limit)+1))
	if err == nil {
		data, err = config.PlainText(data)
	}
	return string(data), err
}

// linesOf reads until the process ends, as a terminal's Read cannot be interrupted. So all prompts share it.
func linesOf(terminal io.Reader) <-chan string {
	lines := make(chan string)
	go func() {
		defer close(lines)
		scanner := bufio.NewScanner(terminal)
		for scanner.Split(scanTyped); scanner.Scan(); {
			lines <- scanner.Text()
		}
	}()
	return lines
}

// scanTyped is bufio.ScanLines that also ends a line at the Enter or Ctrl-C of a terminal in raw mode.
func scanTyped(data []byte, atEOF bool) (int, []byte, error) {
	if bytes.ContainsRune(data, '\n') || !bytes.ContainsAny(data, "\r\x03") {
		return bufio.ScanLines(data, atEOF)
	}
	return len(data), bytes.TrimSuffix(data, []byte("\r")), nil
}

// readTyped stops at a pause after a complete text or an empty line. Stopping
// sooner would leave the rest of a pasted mail for the shell to run.
func readTyped(lines <-chan string, limit int, complete func(string) bool) (text string) {
	var pause <-chan time.Time
	for len(text) <= limit {
		select {
		case <-pause:
			return text
		case line, open := <-lines:
			if !open {
				return text
			}
			text, pause = text+line+"\n", nil
			if strings.TrimSpace(line) == "" || complete(text) {
				pause = time.After(pastePause)
			}
		}
	}
	return text
}
