//go:build unix

package recipe

import (
	"os"
	"path/filepath"
	"testing"
)

const page = `# Title

    echo elsewhere

## Greeting

    wick LINK    # a comment

    read answer; echo "$answer $WICK_DIR"

Then:

    false
    echo too far

## Next

    echo elsewhere
`

func TestBlocksRunAsWrittenAndStopAtAFailure(t *testing.T) {
	path := filepath.Join(t.TempDir(), "page.md")
	if err := os.WriteFile(path, []byte(page), 0o600); err != nil {
		t.Fatal(err)
	}
	if _, err := Read(path, "Renamed"); err == nil {
		t.Error("a missing section was found")
	}
	blocks, err := Read(path, "Greeting")
	if len(blocks) != 2 {
		t.Fatalf("%q, %v", blocks, err)
	}
	terminal, err := NewTerminal(t.TempDir(), "/bin/echo", "router")
	if err != nil {
		t.Fatal(err)
	}
	terminal.Words["LINK"] = "a.wick"
	if out, err := terminal.Run(t.Context(), blocks[0], "yes\n"); out != "a.wick\nyes router\n" || err != nil {
		t.Errorf("%q, %v", out, err)
	}
	if out, err := terminal.Run(t.Context(), blocks[1], ""); out != "" || err == nil {
		t.Errorf("after a failure: %q, %v", out, err)
	}
}
