package knownbug

import (
	"errors"
	"fmt"
	"runtime"
	"strings"
	"testing"
)

// ending records how a test was ended.
type ending struct {
	testing.TB
	said string
}

func (e *ending) Fatalf(format string, args ...any) { e.end("failed: "+format, args) }
func (e *ending) Skipf(format string, args ...any)  { e.end("skipped: "+format, args) }

func (e *ending) end(format string, args []any) {
	e.said = fmt.Sprintf(format, args...)
	runtime.Goexit()
}

func TestOnlyASteadyBugThatIsGoneFails(t *testing.T) {
	lost := errors.New("a file is lost")
	for _, c := range []struct {
		mark   func(testing.TB, string, error)
		breach error
		want   string
	}{
		{Expect, lost, "skipped: known bug leak: a file is lost"},
		{Expect, nil, "failed: the known bug leak no longer shows"},
		{Unsteady, lost, "skipped: known bug leak: a file is lost"},
		{Unsteady, nil, "passed"},
	} {
		e, done := &ending{TB: t, said: "passed"}, make(chan struct{})
		go func() {
			defer close(done)
			c.mark(e, "leak", c.breach)
		}()
		if <-done; !strings.HasPrefix(e.said, c.want) {
			t.Errorf("got %q, want %q", e.said, c.want)
		}
	}
}
