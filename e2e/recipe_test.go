package e2e

import (
	"path/filepath"

	"lanternwick.org/wick/internal/harness/launch"
	"lanternwick.org/wick/internal/harness/localmesh"
	"lanternwick.org/wick/internal/harness/recipe"
)

// recipe returns the blocks of commands under a heading of a page in docs/.
// A page that gains or loses a block fails its test, so none goes untested.
func (w *world) recipe(page, heading string, blocks int) []string {
	w.Helper()
	found, err := recipe.Read(filepath.Join("..", "docs", page), heading)
	w.check(err)
	if len(found) != blocks {
		w.Fatalf("%q in %s has %d blocks of commands, and the test runs %d", heading, page, len(found), blocks)
	}
	return found
}

// terminal opens a terminal with an empty home folder on a router's machine.
func (w *world) terminal(r *localmesh.Router) *recipe.Terminal {
	w.Helper()
	terminal, err := recipe.NewTerminal(w.TempDir(), wick(w), r.Dir)
	w.check(err)
	return terminal
}

// follow types a block of commands, and returns the last line that they printed.
func (w *world) follow(terminal *recipe.Terminal, block string) string {
	w.Helper()
	out, err := terminal.Run(w.ctx, block, terminal.Words["LINK"])
	w.check(err)
	return launch.LastLine(out)
}
