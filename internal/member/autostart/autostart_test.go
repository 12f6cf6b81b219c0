package autostart

import (
	"encoding/xml"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

const oddDir = `/home/ada/100% "mine" & $HOME\wick`

func TestSystemdReadsOddPathsAsTheyAre(t *testing.T) {
	if _, err := exec.LookPath("systemd-analyze"); err != nil {
		t.Skip("needs systemd-analyze")
	}
	program := filepath.Join(t.TempDir(), "my 50% wick")
	s, err := For("linux", program, oddDir)
	file := filepath.Join(t.TempDir(), filepath.Base(s.File))
	if err != nil || os.WriteFile(file, []byte(s.entry.(managed).text), 0o644) != nil || os.WriteFile(program, nil, 0o700) != nil {
		t.Fatal(err)
	}
	verify := exec.Command("systemd-analyze", "verify", file)
	verify.Env = append(os.Environ(), "SYSTEMD_LOG_LEVEL=debug")
	// It prints the arguments quoted as for a shell, before it turns $$ into $.
	if out, err := verify.CombinedOutput(); err != nil || !strings.Contains(string(out), `--dir "/home/ada/100% \"mine\" & \$\$HOME\\wick" run`) {
		t.Errorf("%v\n%s", err, out)
	}
}

func TestLaunchdIsGivenOddPathsAsTheyAre(t *testing.T) {
	s, _ := For("darwin", "/bin/wick", oddDir)
	var plist struct {
		Arguments []string `xml:"dict>array>string"`
	}
	if err := xml.Unmarshal([]byte(s.entry.(managed).text), &plist); err != nil || !slices.Equal(plist.Arguments, []string{"/bin/wick", "--dir", oddDir, "run"}) {
		t.Errorf("%q, %v", plist.Arguments, err)
	}
}
