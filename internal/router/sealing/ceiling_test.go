package sealing

import "testing"

func TestOnlyPagesThatARunDoesNotRememberRaiseItsFloor(t *testing.T) {
	const own, earlier = 1, 2
	b := bounds{ceiling: 100}
	for _, step := range []struct {
		run           uint64
		ceiling, want int64
	}{{own, 100, 0}, {earlier, 60, 60}, {earlier, 50, 60}, {own, 130, 130}} {
		if b.recall(map[uint64]int64{step.run: step.ceiling}, own); b.floor != step.want || b.ceiling < b.floor {
			t.Errorf("after %+v it has %+v", step, b)
		}
	}
}
