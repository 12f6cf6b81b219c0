package home

import (
	"fmt"
	"testing"

	"lanternwick.org/wick/internal/core/claim"
)

func TestConfirmingABlockTakesNoMoreWorkAmongMany(t *testing.T) {
	work := func(blocks int) float64 {
		s := &State{Granted: map[string]Notice{}}
		for n := range blocks {
			b := Block{Name: fmt.Sprint("site", n), Address: claim.Address{1, byte(n)}, Legs: DefaultLegs}
			s.Blocks, s.Granted[blockID(b.Address)] = append(s.Blocks, b), Notice{1, byte(n)}
		}
		mesh := Mesh{Current: true, Has: func(claim.Address) bool { return false }}
		return testing.AllocsPerRun(3, func() { s.ConfirmBlock(&s.Blocks[0], mesh) })
	}
	if one, many := work(1), work(200); many > 2*one {
		t.Errorf("it allocates %v times among 200 blocks, and %v alone", many, one)
	}
}
