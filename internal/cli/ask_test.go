package cli

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"

	"lanternwick.org/wick/internal/harness/long"
	"lanternwick.org/wick/internal/member/config"
	"lanternwick.org/wick/internal/member/home"
)

// An answerer answers each question with the next of their answers.
type answerer struct {
	typist
	answers []string
}

func (m *answerer) Write(p []byte) (int, error) {
	if strings.HasSuffix(string(p), "[y/N]\n") {
		m.lines <- m.answers[0]
		m.answers = m.answers[1:]
	}
	return m.typist.Write(p)
}

func atTerminal(answers []string, ways ...func([]string) string) (*answerer, *app) {
	m := &answerer{typist{ways: ways, lines: make(chan string, 1)}, answers}
	return m, &app{out: m, progress: m, typed: m.lines}
}

func TestAtATerminalKeysGoOntoPaperAndListsStayHidden(t *testing.T) {
	long.Test(t)
	right, giveUp := func(words []string) string { return strings.Join(words, " ") }, func([]string) string { return "" }
	for keptHere, ways := range map[bool][]func([]string) string{false: {right, right}, true: {giveUp}} {
		dir, err := home.Create(t.TempDir(), config.Default())
		if err != nil {
			t.Fatal(err)
		}
		m, a := atTerminal([]string{"", " Yes."}, ways...)
		first := t.TempDir()
		for _, site := range []string{first, first, t.TempDir()} {
			_ = os.WriteFile(filepath.Join(site, "index.html"), []byte("front"), 0o600)
			cmd := rootCommand(a)
			cmd.SetArgs([]string{"--dir", dir.Path(""), "publish", site, "--wait", "1ms"})
			if err := cmd.ExecuteContext(t.Context()); err == nil || !strings.Contains(err.Error(), "not yet saved") {
				t.Fatalf("%v\n%s", err, &m.screen)
			}
		}
		owner, _ := dir.Owner(config.Default().Network)
		if len(owner.Ring.Seeds)+len(owner.Ring.Keys) > 0 != keptHere || strings.Contains(m.screen.String(), "stored on this computer after all") != keptHere || len(m.ways) > 0 {
			t.Errorf("the router has %d keys:\n%s", len(owner.Ring.Keys), &m.screen)
		}
		if sites := owner.State.Blocks; sites[0].Services[0].Listed || !sites[1].Services[0].Listed {
			t.Errorf("the lists are not as the member said:\n%s", &m.screen)
		}
	}
}

func TestARouterWithAnothersSitesStoresNoKeyEither(t *testing.T) {
	long.Test(t)
	run := func(a *app, dir string, args ...string) error {
		cmd := rootCommand(a)
		cmd.SetArgs(append([]string{"--dir", dir}, args...))
		return cmd.ExecuteContext(t.Context())
	}
	shown := func(words []string) string { return strings.Join(words, " ") }
	lost, err := home.Create(t.TempDir(), config.Default())
	if err != nil {
		t.Fatal(err)
	}
	first, a := atTerminal(nil, shown)
	_ = run(a, lost.Path(""), "claim", "essays", "--wait", "1ms") // no friend saves it
	backup, key := filepath.Join(t.TempDir(), "backup"), filepath.Join(t.TempDir(), "key")
	if err := run(a, lost.Path(""), "backup", backup, "--key-file", key); err != nil {
		t.Fatal(err)
	}
	paper := func([]string) string { return shown(first.words()) }
	for _, c := range []struct {
		command, answers string
		types            func([]string) string
		stopsAt          string
	}{
		{"claim poems", "y", paper, "not yet saved"},
		{"claim poems", "n", shown, "not yet saved"},
		{"rekey essays", "", paper, "the claim to beat"},
		{"rekey --all", "", paper, "the claim to beat"},
	} {
		m, a := atTerminal(strings.Fields(c.answers), c.types)
		path := t.TempDir()
		if err := run(a, path, "restore", backup, "--key-file", key); err != nil {
			t.Fatal(err)
		}
		err := run(a, path, strings.Fields(c.command+" --wait 1ms")...)
		_, _, owner, _ := a.owner()
		if stored := len(owner.Ring.Seeds) + len(owner.Ring.Keys); stored > 0 || err == nil || !strings.Contains(err.Error(), c.stopsAt) {
			t.Errorf("%s stores %d keys: %v\n%s", c.command, stored, err, &m.screen)
		}
	}
}

func TestUnlistingAsksForAPhraseThatIsOnPaper(t *testing.T) {
	long.Test(t)
	right := func(words []string) string { return strings.Join(words, " ") }
	dir, err := home.Create(t.TempDir(), config.Default())
	if err != nil {
		t.Fatal(err)
	}
	m, a := atTerminal(nil, right, right)
	for _, listing := range []string{"--public", "--unlisted"} {
		cmd := rootCommand(a)
		cmd.SetArgs([]string{"--dir", dir.Path(""), "claim", "essays", listing, "--wait", "1ms"})
		err = cmd.ExecuteContext(t.Context())
	}
	if state, _ := dir.State(); state.Blocks[0].Public() || len(m.ways) > 0 {
		t.Errorf("%v\n%s", err, &m.screen)
	}
}

func TestARekeyAsksBeforeItSigns(t *testing.T) {
	state := &home.State{Blocks: []home.Block{{Name: "own"}, {Name: "also"}, {Name: "restored", Copied: true}}}
	for _, c := range []struct {
		names, answers  string
		newLinks, signs bool
	}{
		{"own", "", false, true},
		{"restored", "n", false, true},
		{"recovered", "y", true, true},
		{"own restored", "y", true, true},
		{"own restored", "n n", false, false},
		{"own also", "y", false, true},
	} {
		synctest.Test(t, func(t *testing.T) {
			m, a := atTerminal(strings.Fields(c.answers))
			rekey := &claiming{app: a, cmd: rekeyCommand(a)}
			rekey.Rekey = true
			if err := rekey.askAboutRekey(home.Owner{State: state, Ring: &home.Keyring{}}, strings.Fields(c.names)); (err == nil) != c.signs || rekey.NewLinks != c.newLinks || len(m.answers) > 0 {
				t.Errorf("%+v: %v\n%s", c, err, &m.screen)
			}
		})
	}
}
