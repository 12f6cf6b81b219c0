//go:build unix

package launch

import (
	"context"
	"path/filepath"
	"strings"
	"testing"
)

func TestAFailedCommandGivesItsOutputAndItsComplaint(t *testing.T) {
	out, err := Output(Command(t.Context(), "sh", "-c", "echo first; echo last; echo $((6*7)) >&2; exit 3"))
	if LastLine(out) != "last" || err == nil || !strings.HasSuffix(err.Error(), "exit status 3: 42") {
		t.Errorf("got %q, %v", out, err)
	}
}

func TestALogOutlastsRestarts(t *testing.T) {
	log := filepath.Join(t.TempDir(), "log")
	for _, want := range []string{"run\n", "run\nrun\n"} {
		p, err := Start(Command(t.Context(), "echo", "run"), log)
		if err != nil {
			t.Fatal(err)
		}
		if err := p.Wait(); err != nil || p.Log() != want {
			t.Errorf("got %q, %v", p.Log(), err)
		}
	}
}

func TestAProcessEndsWithItsContext(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	p, err := Start(Command(ctx, "sleep", "60"), filepath.Join(t.TempDir(), "log"))
	if err != nil {
		t.Fatal(err)
	}
	if cancel(); p.Wait() == nil {
		t.Error("it ran to its end")
	}
	p.Kill() // harmless once it has ended
}
