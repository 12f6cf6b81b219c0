package cli

import (
	"fmt"
	"io"
	"testing"

	"lanternwick.org/wick/internal/harness/long"
	"lanternwick.org/wick/internal/member/config"
	"lanternwick.org/wick/internal/member/home"
)

func TestTheLinksOfManySitesTakeOneReadingOfTheState(t *testing.T) {
	long.Test(t)
	dir, err := home.Create(t.TempDir(), config.Default())
	if err != nil {
		t.Fatal(err)
	}
	a, arguments := &app{out: io.Discard, progress: io.Discard}, []string{"--dir", dir.Path(""), "claim"}
	for n := range 40 {
		arguments = append(arguments, fmt.Sprint("site", n))
	}
	cmd := rootCommand(a)
	cmd.SetArgs(arguments)
	_ = cmd.ExecuteContext(t.Context()) // written, although no router saves them
	state, err := a.state()
	if err != nil || len(state.Blocks) != 40 {
		t.Fatal("the sites were not written:", err)
	}
	work := func(blocks []home.Block) float64 {
		return testing.AllocsPerRun(1, func() {
			mainLink := (&claiming{app: a}).mainLinks(t.Context(), state)
			for i := range blocks {
				if _, err := mainLink(&blocks[i]); err != nil {
					t.Error(err)
				}
			}
		})
	}
	if one, all := work(state.Blocks[:1]), work(state.Blocks); all > 10*one {
		t.Errorf("one link takes %v allocations, and 40 take %v", one, all)
	}
}
