package logqueue

import (
	"fmt"
	"io"
	"strings"
	"testing"
	"testing/synctest"
)

func TestABlockedLogHoldsNobodyUpAndSaysWhatItLost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const lines, width = 1000, 1 << 10
		out, in := io.Pipe()
		q := New(in)
		for i := range lines {
			fmt.Fprintf(q, "%*d\n", width-1, i)
			synctest.Wait()
		}
		q.Close()
		go func() {
			q.Close()
			in.Close()
		}()
		text, _ := io.ReadAll(out)
		kept, want := 1+mostQueued/width, ""
		for i := range kept {
			want += fmt.Sprintf("%*d\n", width-1, i)
		}
		if rest, ok := strings.CutPrefix(string(text), want); !ok || !strings.HasPrefix(rest, fmt.Sprint(lines-kept, " lines are missing")) {
			t.Errorf("the log has %d bytes, and ends in %q", len(text), text[max(0, len(text)-80):])
		}
	})
}
