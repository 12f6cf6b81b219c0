//go:build unix

package cli

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"lanternwick.org/wick/internal/member/config"
	"lanternwick.org/wick/internal/member/home"
)

func TestABrowsersComplaintsShowOnlyIfItFails(t *testing.T) {
	dir, err := home.Create(t.TempDir(), config.Default())
	if err != nil {
		t.Fatal(err)
	}
	for code, fails := range map[string]bool{"0": false, "1": true} {
		program := filepath.Join(t.TempDir(), "firefox")
		if err := os.WriteFile(program, []byte("#!/bin/sh\necho no display >&2\nexit "+code), 0o700); err != nil {
			t.Fatal(err)
		}
		m, a := atTerminal(nil)
		a.in, a.path = os.Stdin, dir.Path("")
		err := a.browse(t.Context(), browsing{choice: program, proxy: "127.0.0.1:1"})
		if (err != nil) != fails || strings.Contains(m.screen.String(), "no display") != fails {
			t.Errorf("%v\n%s", err, &m.screen)
		}
	}
}
