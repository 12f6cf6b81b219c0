package cli

import (
	"testing"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/member/config"
	"lanternwick.org/wick/internal/member/home"
)

// forwardsToSSH reports whether a command may add a forward to a site's port 22.
func forwardsToSSH(t *testing.T, a *app) bool {
	dir, err := home.Create(t.TempDir(), config.Default())
	if err != nil {
		t.Fatal(err)
	}
	a.path = dir.Path("")
	var f home.Forward
	added := a.checkNotSSH(&f, []string{claim.Address{1}.Host() + ":22"}) == nil
	if added != f.SSH {
		t.Errorf("it is added: %v, and carries ssh: %v", added, f.SSH)
	}
	return added
}

func TestAForwardForSSHTakesTheMembersYes(t *testing.T) {
	for answer, want := range map[string]bool{"": false, "yes": true} {
		if m, a := atTerminal([]string{answer}); forwardsToSSH(t, a) != want {
			t.Errorf("after %q:\n%s", answer, &m.screen)
		}
	}
}

func TestNoScriptForwardsSSHUnawares(t *testing.T) {
	m, a := atTerminal(nil)
	a.typed, a.out = nil, &m.screen
	if forwardsToSSH(t, a) {
		t.Error("the forward is added")
	}
}
