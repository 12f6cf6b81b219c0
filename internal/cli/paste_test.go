package cli

import (
	"io"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func TestReadTypedWaitsForSlowTypistsAndWholePastes(t *testing.T) {
	for _, bursts := range [][]string{
		{"Hello,\n\nthe card\nends here\n\nrm -r essays\n"},
		{"the card\n", "goes on\n", "ends here\n"},
		{"never mind\n", "\n"},
	} {
		synctest.Test(t, func(t *testing.T) {
			terminal, keyboard := io.Pipe()
			defer keyboard.Close()
			go func() {
				for _, burst := range bursts {
					time.Sleep(time.Minute)
					_, _ = io.WriteString(keyboard, burst)
				}
			}()
			got := readTyped(linesOf(terminal), 1000, func(text string) bool { return strings.Contains(text, "ends here") })
			if want := strings.Join(bursts, ""); got != want {
				t.Errorf("read %q of %q", got, want)
			}
		})
	}
}
