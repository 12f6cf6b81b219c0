package doctor

import (
	"os"
	"slices"
	"strings"
	"testing"

	"lanternwick.org/wick/internal/access/control"
	"lanternwick.org/wick/internal/member/config"
	"lanternwick.org/wick/internal/member/home"
)

func TestAFileThatStopsTheStartIsNamed(t *testing.T) {
	for _, name := range []string{"hiding.state", "claims.db", "early.json", "volume.json", "network.json"} {
		dir, err := home.Create(t.TempDir(), config.Default())
		if err != nil {
			t.Fatal(err)
		}
		named := func() bool {
			return slices.ContainsFunc(Examine(t.Context(), dir, control.NewClient(dir.Path("")), Look).Warnings, func(f Finding) bool {
				return f.Step == Files && f.Severe && strings.Contains(f.Problem, name)
			})
		}
		before := named()
		if err := os.WriteFile(dir.Path(name), make([]byte, 8192), 0o600); err != nil || before || !named() {
			t.Errorf("%s is named while it is absent (%v), or not once it is damaged: %v", name, before, err)
		}
	}
}
