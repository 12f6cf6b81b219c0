package e2e

import (
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"lanternwick.org/wick/internal/access/control"
	"lanternwick.org/wick/internal/harness/launch"
	"lanternwick.org/wick/internal/harness/localmesh"
	"lanternwick.org/wick/internal/harness/long"
	"lanternwick.org/wick/internal/harness/recipe"
)

// keysToPaper takes a router's keys off, and returns the paper.
func (w *world) keysToPaper(r *localmesh.Router) string {
	w.Helper()
	paper, err := launch.Output(r.Command(w.ctx, "keys", "phrase"))
	w.check(err)
	w.answer(w.terminal(r), w.recipe("keys.md", "Take the keys off the router", 1)[0], paper)
	return paper
}

// answer types a block of commands and the input that they ask for, and returns all that they print.
func (w *world) answer(terminal *recipe.Terminal, block, input string) string {
	w.Helper()
	out, err := terminal.Run(w.ctx, "exec 2>&1\n"+block, input)
	if err != nil {
		w.Fatalf("%v\n%s", err, out)
	}
	return out
}

// newMachine opens a terminal whose home has the files of the site again.
func (w *world) newMachine(r *localmesh.Router, text string) *recipe.Terminal {
	terminal := w.terminal(r)
	terminal.Env = append(terminal.Env, "WICK_PASSPHRASE="+passphrase)
	w.write(filepath.Join(terminal.Home, "essays", "lamps.txt"), text)
	return terminal
}

const passphrase = "seven lamps"

func (w *world) says(out string, patterns ...string) {
	w.Helper()
	for _, pattern := range patterns {
		if !regexp.MustCompile(pattern).MatchString(out) {
			w.Errorf("%q is not in:\n%s", pattern, out)
		}
	}
}

func TestTheRecipeForASecondRouter(t *testing.T) {
	long.Test(t)
	w, first, reader := newRing(t, 6)
	second := w.mesh[2]
	e := w.publishEssays(first)
	blocks := w.recipe("second-router.md", "Setting one up", 3)
	here, there := w.terminal(first), w.terminal(second)
	there.Words["INVITATION"] = w.follow(here, blocks[0])
	if link := w.follow(there, blocks[1]); link != e.main {
		t.Errorf("it serves %s", link)
	}
	w.check(first.Await(w.ctx, func(s control.Status) bool { return s.Blocks[0].Holders[0].InStep }))
	w.says(w.follow(here, blocks[2]), "^essays +attic +in step$")
	w.says(w.follow(there, blocks[2]), "^essays-copy .* in step$")
	w.fails(second, "is not here", "keys", "phrase")

	first.Kill()
	w.reads(reader, e.main, "lamps.txt", "On lamps")
	w.check(first.Start(w.ctx))
	w.follow(here, w.recipe("second-router.md", "Retiring one", 1)[0])
	w.check(second.Await(w.ctx, func(s control.Status) bool { return s.Blocks[0].Superseded }))
	w.reads(reader, e.main, "lamps.txt", "On lamps")
	first.Kill()
	w.opensNothing(reader, e.main)
}

func TestTheRecipeForALostLaptop(t *testing.T) {
	long.Test(t)
	w, lost, reader := newRing(t, 5)
	e := w.publishEssays(lost)
	paper := w.keysToPaper(lost)
	revoked := w.run(lost, "link", "add", "essays", "ada")
	w.run(lost, "link", "remove", "essays", "ada")
	ada := w.run(lost, "link", "add", "essays", "ada")
	lost.Kill()

	blocks, terminal := w.recipe("keys.md", "A lost laptop", 3), w.newMachine(w.mesh[4], "From the new laptop")
	found := w.answer(terminal, blocks[0], paper)
	w.says(found, "cannot know who they were, or who was revoked")
	terminal.Words["SITE"] = regexp.MustCompile(`block-\w+`).FindString(found)
	if again := w.follow(terminal, blocks[1]); again != ada {
		t.Errorf("Ada's link was %s, and is %s", ada, again)
	}
	w.answer(terminal, blocks[2], paper)
	w.reads(reader, ada, "lamps.txt", "From the new laptop")
	w.reads(reader, e.main, "lamps.txt", "From the new laptop")
	w.opensNothing(reader, revoked)
}

func TestTheRecipeForASeizure(t *testing.T) {
	long.Test(t)
	w, seized, reader := newRing(t, 6)
	second, heir := w.mesh[2], w.mesh[4]
	e := w.publishEssays(seized)
	paper := w.keysToPaper(seized)
	ada, ben := w.run(seized, "link", "add", "essays", "ada"), w.run(seized, "link", "add", "essays", "ben")
	w.run(seized, "nickname", "add", "poems", w.run(reader, "claim", "poems"))
	e.invite(seized, second)
	old, terminal := w.newMachine(seized, ""), w.newMachine(heir, "A new essay")
	w.follow(old, "wick backup "+filepath.Join(terminal.Home, "sites.age"))
	w.run(seized, "link", "remove", "essays", "ben")
	later := launch.LastLine(w.answer(old, "wick claim letters --phrase", paper))

	// The thief keeps the router running.
	blocks := w.recipe("keys.md", "A seizure", 3)
	w.answer(terminal, blocks[0], paper)
	out := w.answer(terminal, blocks[1], "")
	w.says(out, "the nickname poems", "second router is now shut off", "cut off from here can still reach the old holders", `(?m)^essays +ada +\w+\.wick$`)
	w.answer(terminal, blocks[2], paper)
	if strings.Contains(out, " ben ") {
		t.Errorf("the revoked reader is back:\n%s", out)
	}
	for _, r := range []*localmesh.Router{seized, second} {
		w.check(r.Await(w.ctx, func(s control.Status) bool { return s.Blocks[0].Superseded }))
	}
	w.reads(reader, launch.LastLine(strings.Join(strings.Fields(out), "\n")), "lamps.txt", "A new essay")
	w.opensNothing(seized, e.main, ada, ben, later)

	// Nor do the old links come back with the phrase.
	found := w.answer(w.terminal(w.mesh[5]), "wick keys recover --check", paper)
	if strings.Contains(found, e.main) || !strings.Contains(found, w.run(heir, "claim", "essays")) {
		t.Errorf("recovery finds:\n%s", found)
	}
}

func TestTheRecipeForASeizureWithTheKeys(t *testing.T) {
	long.Test(t)
	w, heir, reader := newPair(t)
	link := w.follow(w.newMachine(heir, "A new essay"), w.recipe("keys.md", "A seizure with the keys", 1)[0])
	w.reads(reader, link, "lamps.txt", "A new essay")
}
