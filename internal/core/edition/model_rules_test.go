package edition

import (
	"encoding/json"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

var mutate = flag.Bool("mutate", false, "build the package without each of its rules in turn")

// A planted fault lies in how the routers use the package.
var plantedFaults = []struct {
	name    string
	planted faults
	breaks  string
	story   string
}{
	{"runs are not random", faults{sameRun: true}, "agreed", "edit b; meet 0 1; restore both; edit a"},
	{"no place counts as replaced", faults{neverReplaced: true}, "forward", "edit b; restore the folder"},
	{"a holder does not look at the mesh", faults{blind: true}, "signposted", "edit b; prepare signpost; post signpost; restore both; start 0"},
	{"mirrors bring no token", faults{noToken: true}, "forward", "edit a; mirror from 0; mirror from 1"},
	{"no signpost is posted", faults{noSignpost: true}, "caught-up", "crash 2; edit a; start 2"},
	{"the first holder merges nothing", faults{deaf: true}, "agreed", "edit a; meet 0 1; restore both"},
	{"a join is a plain merge", faults{trustingJoin: true}, "last-word", "new laptop from the backup; delete a"},
	{"every place counts as replaced", faults{alwaysReplaced: true}, "unattended", "delete a"},
	{"confirm does nothing", faults{noConfirm: true}, "one-command", "edit a; restore the folder"},
}

func TestEachInvariantFailsOnAPlantedFault(t *testing.T) {
	for _, c := range plantedFaults {
		s := parseStory(t, c.story)
		if sound, faulty := s.play(faults{}), s.play(c.planted); sound != "" || faulty != c.breaks {
			t.Errorf("if %s, the story breaks %q, and otherwise %q", c.name, faulty, sound)
		}
	}
}

var excuses = []struct{ name, breaks, story string }{
	{"unrecorded", "forward", "hash slowly; edit a; back up; delete a; restore the folder; meet 0 1"},
	{"rebuilt", "forward", "restore the directory; restore the folder but for a; edit c"},
	{"hidden", "last-word", "fill disk 0; delete a; meet 0 2; crash 0; undo a"},
	{"snapshot", "caught-up", "edit b; meet 0 2; meet 0 1; snapshot of follower 1; start 1"},
	{"old-first", "caught-up", "delete a; meet 0 2; meet 0 1; restore follower 1; start 1; restore both; start 0; meet 0 1; crash 1; start 1"},
	{"gone-on", "signposted", "edit b; prepare signpost; post signpost; restore both; start 0; confirm"},
	{"between", "signposted", "edit a; delete a; snapshot of both; undo a; back up; start 0; edit a; prepare signpost; post signpost; restore both"},
	{"thinned", "forward", "edit b; back up; start 0 without a pool's disk; restore the directory; edit b"},
	{"emptied", "unattended", "crash 0; delete a"},
	{"seized", "forward", "hash slowly; seize 2 and drop a"},
}

func TestEachExcuseIsNeeded(t *testing.T) {
	for _, c := range excuses {
		s := parseStory(t, c.story)
		if excused, strict := s.play(faults{}), s.play(faults{strict: c.name}); excused != "" || strict != c.breaks {
			t.Errorf("without the excuse %s, the story breaks %q, and with it %q", c.name, strict, excused)
		}
	}
}

// Each rule has the edit that takes it out, and a story that then breaks an invariant.
var rules = []struct{ name, file, with, without, story string }{
	{
		"an entry that the other side has not seen stays",
		"stamp.go", "if !theySaw.Covers(stamp(o)) || ", "if ",
		"delete a; meet 0 1; restore both; edit a",
	},
	{
		"an entry that the other side has replaced goes",
		"stamp.go", "if !weSaw.Covers(stamp(t)) {", "if true {",
		"seize 2 and forge a; edit a; meet 1 2; meet 0 1; snapshot of the directory; start 0; unmount; meet 0 2; only 0 hears 1; meet 1 2",
	},
	{
		"rivals that differ are in doubt",
		"entry.go", "e.Doubt || e.Content != r[0].Content", "e.Doubt",
		"seize 2 and forge a; edit a; meet 1 2",
	},
	{
		"an entry remembers earlier contents",
		"entry.go", "len(earlier) < MaxEarlier &&", "false &&",
		"edit a; meet 0 2; restore the folder",
	},
	{
		"a doubt keeps only what no rival has left behind",
		"entry.go", "\treturn Content{Kind: Unknown}\n}", "\treturn r[0].Content\n}",
		"start 0 without a pool's disk; confirm; prepare signpost; meet 0 2; post signpost; snapshot of the directory; start 0; snapshot of the directory; start 0; meet 0 2; mend",
	},
	{
		"only a matched path is watched",
		"scan.go", "matched && !replaced\n", "sure && !replaced\n",
		"restore the folder but for a; back up; edit a; hash slowly; meet 0 2; snapshot of both; start 0; mend; meet 0 2",
	},
	{
		"what is watched is believed",
		"scan.go", "case watched, ", "case ",
		"delete a",
	},
	{
		"what is new is believed",
		"scan.go", "!entries.LeftBehind(content), ", "",
		"edit a",
	},
	{
		"a rebuild deletes only matched paths",
		"scan.go", "rebuilt && matched && ", "rebuilt && ",
		"start 0 without a pool's disk; back up; restore the folder; edit b; restore the directory",
	},
	{
		"each change flags a doubtful path again",
		"scan.go", "case sure || changed:", "case sure:",
		"edit a; restore the folder; back up; confirm; meet 0 2; restore both; delete a",
	},
	{
		"a file without a hash is stamped only if watched",
		"scan.go", "content.Kind == Unhashed && !watched", "false",
		"edit a; hash slowly; meet 0 1; restore the folder",
	},
	{
		"a replaced file is judged as such once it has its hash",
		"scan.go", "last.content, replaced, last.older}", "last.content, false, last.older}",
		"new laptop from the backup; hash slowly; start 0; join again 1; join again 2; delete a",
	},
	{
		"a place that has lost most files is replaced",
		"scan.go", "2*lost > had", "false",
		"start 0 without a pool's disk",
	},
	{
		"such a place is never rebuilt",
		"scan.go", "rebuilt := s.Replaced &&", "rebuilt := replaced &&",
		"snapshot of both; edit c; start 0 without a pool's disk",
	},
	{
		"a retirement suspects what differs",
		"holder.go", "\th.followers = followers\n\th.suspect()", "\th.followers = followers",
		"seize 2 and drop a; meet 0 2",
	},
	{
		"it also suspects what followers bring later",
		"holder.go", "f.unheard = true", "f.unheard = false",
		"seize 2 and drop a; meet 1 2",
	},
	{
		"a copied directory distrusts acknowledgements",
		"holder.go", "true, SignpostID{}, false", "true, h.mine, false",
		"delete a; prepare signpost; post signpost; back up; meet 0 1; crash 1; start 1; restore the directory; edit a; start 0",
	},
	{
		"a first holder that is behind serves only what it has stamped since",
		"signpost.go", "e.isNew() && slices.Contains(h.runsSince, e.Stamp.Run)", "e.isNew() && len(h.runsSince) > 0",
		"edit a; prepare signpost; post signpost; snapshot of both; edit b",
	},
	{
		"and of that only new files",
		"signpost.go", "e.isNew() && ", "",
		"edit a; prepare signpost; post signpost; snapshot of both; start 0 without a pool's disk; restore the folder; edit b",
	},
	{
		"a follower that is alone needs a stored acknowledgement",
		"signpost.go", " && h.edition.HasSignpost(h.mesh.ID, h.trusted)", "",
		"delete a; prepare signpost; post signpost; only 1 hears 0; crash 1; edit b; start 1",
	},
	{
		"and a directory that is no copy",
		"signpost.go", "h.trusts && !h.putBack", "h.trusts",
		"edit a; meet 0 1; restore follower 1; meet 0 2; start 1",
	},
	{
		"a follower that has acknowledged the signpost needs another",
		"signpost.go", "(!stands || f.acked)", "!stands",
		"delete a; prepare signpost; meet 0 2; post signpost; crash 2; edit b; start 2",
	},
	{
		"a signpost that names a list stands only for that list",
		"signpost.go", " && (h.mesh.List == Sum{} || h.named)", "",
		"restore both; start 0; edit b; meet 0 2; crash 2; prepare signpost; post signpost; edit a; start 2",
	},
	{
		"a first holder that is behind posts for its new files",
		"signpost.go", "h.SurelyBehind() && !h.AnswersSome() || ", "h.Behind() || ",
		"edit a; prepare signpost; post signpost; meet 0 1; restore both; crash 1; start 1; edit b; start 0",
	},
	{
		"and goes on awaiting the signpost that it posts over",
		"signpost.go", "d.stamp(over, Entry{})", "_ = over",
		"edit b; prepare signpost; post signpost; snapshot of both; start 0; edit a; prepare signpost; post signpost",
	},
	{
		"such a signpost names no list",
		"signpost.go", "h.putBack) && !h.SurelyBehind()", "h.putBack)",
		"edit b; prepare signpost; post signpost; restore both; start 0; edit a; prepare signpost; post signpost",
	},
	{
		"a copied directory forgets its runs out of touch",
		"holder.go", "\t\th.runsSince = nil\n", "",
		"crash 0; edit b; run 0 out of touch; back up; start 0; edit b; prepare signpost; post signpost; restore both; start 0",
	},
	{
		"a follower with the same vector and other entries is repaired",
		"repair.go", "theirs.seen.coversAll(entries) &&", "false &&",
		"edit b; seize 2 and forge a in the first holder's run; meet 1 2",
	},
	{
		"a withdrawal is always stamped",
		"scan.go", "j.believe(p, Content{})", "j.judge(p, Content{}, false, false)",
		"edit b; meet 0 1; fetch 1; unmount; restore the directory; start 0; withdraw b",
	},
}

func TestEachRuleIsNeeded(t *testing.T) {
	for _, rule := range rules {
		if broken := parseStory(t, rule.story).play(faults{}); broken != "" {
			t.Errorf("%s is broken by the story for: %s", broken, rule.name)
		}
		source, err := os.ReadFile(rule.file)
		if err != nil || strings.Count(string(source), rule.with) != 1 {
			t.Fatalf("%s does not have %q once: %v", rule.file, rule.with, err)
		}
		if *mutate && !strings.Contains(playWithout(t, rule.file, strings.Replace(string(source), rule.with, rule.without, 1), rule.story), " is broken") {
			t.Errorf("the story passes without the rule: %s", rule.name)
		}
	}
}

func playWithout(t *testing.T, file, source, story string) (output string) {
	dir := t.TempDir()
	mutant, overlay := filepath.Join(dir, file), filepath.Join(dir, "overlay.json")
	replacements, _ := json.Marshal(map[string]any{"Replace": map[string]string{file: mutant}})
	for path, text := range map[string][]byte{mutant: []byte(source), overlay: replacements} {
		if err := os.WriteFile(path, text, 0o600); err != nil {
			t.Fatal(err)
		}
	}
	out, _ := exec.Command("go", "test", "-overlay", overlay, "-vet", "off", "-run", "TestRandomStories", ".", "-story", story).CombinedOutput()
	return string(out)
}
