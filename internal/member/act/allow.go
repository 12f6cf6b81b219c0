package act

import (
	"fmt"

	"lanternwick.org/wick/internal/member/home"
)

// Disallow takes back a part of the agreement for a folder. It takes the directory's lock itself.
func Disallow(dir *home.Dir, folder string, takeBack func(*home.Agreement)) error {
	// The notice comes first: alone it only makes older copies of the directory hold more back.
	if err := dir.Update(func(state *home.State) error { state.Reconsider(folder); return nil }); err != nil {
		return fmt.Errorf("the files are still allowed: %w", err)
	}
	return dir.Agree(folder, func(a *home.Agreement) {
		a.Batches = nil
		takeBack(a)
	})
}
