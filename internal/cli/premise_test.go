package cli

import (
	"errors"
	"testing"

	"lanternwick.org/wick/internal/access/homepage"
	"lanternwick.org/wick/internal/member/config"
	"lanternwick.org/wick/internal/member/home"
)

func TestAButtonThatClaimsASiteAsksItsPremiseUnderTheLock(t *testing.T) {
	changed := errors.New("that has changed")
	for _, command := range []string{"publish", "inbox"} {
		dir, err := home.Create(t.TempDir(), config.Default())
		if err != nil {
			t.Fatal(err)
		}
		pressed := homepage.Command{Args: []string{command, t.TempDir(), "--as", "essays"}, Premise: func(*home.State) error { return changed }}
		result := (&app{path: dir.Path("")}).runAnother(t.Context(), pressed)
		if state, err := dir.State(); err != nil || len(state.Blocks) > 0 || !errors.Is(result.Err, changed) {
			t.Errorf("%s goes on: %v, %v", command, result.Err, err)
		}
	}
}
