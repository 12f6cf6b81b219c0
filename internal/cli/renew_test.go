package cli

import (
	"errors"
	"fmt"
	"io"
	"os"
	"testing"

	"lanternwick.org/wick/internal/member/config"
	"lanternwick.org/wick/internal/member/home"
)

func TestARenewalKeepsTheSealThoughTheIdentityIsLost(t *testing.T) {
	path, settings := t.TempDir(), config.Default()
	dir, err := home.Create(path, settings)
	if err == nil {
		err = dir.UpdateOwner(settings.Network, func(o home.Owner) error { return o.Mint("essays", home.AsBefore) })
	}
	if err != nil {
		t.Fatal(err)
	}
	seal := func() (string, home.Key) {
		dir, err := home.Open(path)
		if err != nil {
			t.Fatal(err)
		}
		state, err := dir.State()
		if err != nil {
			t.Fatal(err)
		}
		return state.Blocks[0].Address.Host(), dir.Seal(state, state.Blocks[0].Address, nil)
	}
	host, before := seal()
	editions := fmt.Appendf(nil, `{"version":1,"value":{%q:{"seal":"%x"}}}`, host, before[:])
	if err := errors.Join(os.WriteFile(dir.Path("editions.json"), editions, 0o600), os.Remove(dir.Path("identity.json"))); err != nil {
		t.Fatal(err)
	}
	cmd := renewCommand(&app{out: io.Discard, progress: io.Discard, path: path})
	cmd.SetArgs([]string{})
	err = cmd.Execute()
	if _, after := seal(); err != nil || after != before {
		t.Errorf("it has another seal, or ended with %v", err)
	}
}
