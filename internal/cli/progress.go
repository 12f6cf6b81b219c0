package cli

import (
	"fmt"
	"os"
	"strings"
	"time"

	"golang.org/x/term"

	"lanternwick.org/wick/internal/access/folder"
	"lanternwick.org/wick/internal/access/mirror"
)

// showProgress keeps a bar on a terminal until hide is called. Anywhere else it writes a line now and then.
func (a *app) showProgress(now func() mirror.Progress) (hide func()) {
	file, _ := a.progress.(*os.File)
	terminal := isTerminal(a.progress)
	every := 10 * time.Second
	if terminal {
		every = time.Second / 4
	}
	stop, stopped, began := make(chan struct{}), make(chan struct{}), time.Now()
	go func() {
		defer close(stopped)
		ticker, shown := time.NewTicker(every), 0
		defer ticker.Stop()
		for {
			select {
			case <-stop:
				if shown > 0 {
					fmt.Fprintf(a.progress, "\r%*s\r", shown, "")
				}
				return
			case <-ticker.C:
			}
			line := progressLine(now(), time.Since(began))
			if !terminal {
				a.sayf("%s", line)
				continue
			}
			if width, _, err := term.GetSize(int(file.Fd())); err == nil && width > 1 {
				line = line[:min(len(line), width-1)]
			}
			shown = max(shown, len(line))
			fmt.Fprintf(a.progress, "\r%-*s", shown, line)
		}
	}()
	return func() {
		close(stop)
		<-stopped
	}
}

func progressLine(p mirror.Progress, spent time.Duration) string {
	switch {
	case p.Files < p.AllFiles:
	case p.Pending > 0:
		return fmt.Sprintf("Waiting for the site to work out the hashes of %s...", plural(p.Pending, "file"))
	default:
		return "Comparing the copy with the site's list..."
	}
	const width = 16
	share, rate := min(1, float64(p.Bytes)/float64(max(p.AllBytes, 1))), float64(p.Received)/spent.Seconds()
	line := fmt.Sprintf("[%-*s] %2.0f%% of %s, %d/%d files, %s/s", width, strings.Repeat("=", int(share*width)), 100*share,
		folder.Size(p.AllBytes), p.Files, p.AllFiles, folder.Size(int64(rate)))
	if left := float64(p.AllBytes-p.Bytes) / rate; rate > 0 && left < 1e6 {
		line += fmt.Sprintf(", %v left", time.Duration(left)*time.Second)
	}
	return line
}
