package run

import (
	"fmt"
	"path/filepath"

	"lanternwick.org/wick/internal/member/store"
	"lanternwick.org/wick/lab/warm"
)

// settleTolls computes the tolls that the routers start with. Those depend on the doors, which only a large mesh lets the lab foresee.
func (m *machine) settleTolls() error {
	if !m.Tolled {
		return nil
	}
	doors := m.sureDoors()
	if len(doors) < warmFrom {
		return fmt.Errorf("only %d routers are sure to open their doors, and the lab needs %d to foresee tolls", len(doors), warmFrom)
	}
	m.tolls = warm.Tolls(m.w, doors)
	tolled, sum := 0, 0
	for _, t := range m.tolls {
		tolled, sum = tolled+min(t, 1), sum+t
	}
	note := fmt.Sprintf("%d routers started with tolls that the lab computed, which add up to %d", tolled, sum)
	m.say("%s", note)
	m.notes = append(m.notes, note)
	return nil
}

// storeTolls leaves each router its toll.
func (m *machine) storeTolls() error {
	if !m.Tolled {
		return nil
	}
	levy := warm.NewLevy(m.w, m.tolls)
	return m.eachRouter(func(r *router) error {
		state, err := levy.State(r.id, nil)
		if err != nil {
			return err
		}
		return store.WriteFile(filepath.Join(r.dir, hidingFile), state)
	})
}
