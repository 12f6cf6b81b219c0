// Package recipe runs the manual's commands as they are written, so that a test fails when a page goes out of date.
package recipe

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"

	"lanternwick.org/wick/internal/harness/launch"
)

const indent = "    "

var (
	heading     = regexp.MustCompile(`^#+ (.*)\n$`)
	placeholder = regexp.MustCompile(`\b[A-Z][A-Z_]+\b`)
)

// Read returns the indented blocks between a heading of a Markdown page and the next heading, without their indent.
func Read(page, title string) ([]string, error) {
	text, err := os.ReadFile(page)
	if err != nil {
		return nil, err
	}
	var blocks []string
	var section string
	inBlock, blanks := false, ""
	for line := range strings.Lines(string(text)) {
		code, indented := strings.CutPrefix(line, indent)
		switch match := heading.FindStringSubmatch(line); {
		case match != nil:
			section, inBlock = match[1], false
		case line == "\n":
			blanks += line
			continue
		case section != title || !indented:
			inBlock = false
		case inBlock:
			blocks[len(blocks)-1] += blanks + code
		default:
			blocks, inBlock = append(blocks, code), true
		}
		blanks = ""
	}
	if len(blocks) == 0 {
		return nil, fmt.Errorf("%s has no commands under %q", page, title)
	}
	return blocks, nil
}

// A Terminal is where one member types.
type Terminal struct {
	Home string   // the home folder, and the one in which each block starts
	Env  []string // further variables, as NAME=VALUE
	// Words gives what the member types in place of each word in capitals, such as LINK.
	Words map[string]string
}

// NewTerminal makes a terminal in which "wick" is the given program, and works on the router in routerDir.
func NewTerminal(home, wick, routerDir string) (*Terminal, error) {
	bin := filepath.Join(home, ".local", "bin")
	if err := os.MkdirAll(bin, 0o700); err != nil {
		return nil, err
	}
	env := []string{"HOME=" + home, "WICK_DIR=" + routerDir, "PATH=" + bin + string(os.PathListSeparator) + os.Getenv("PATH")}
	return &Terminal{Home: home, Env: env, Words: map[string]string{}}, os.Symlink(wick, filepath.Join(bin, "wick"))
}

// Run types a block into sh, and stops at the first command that fails. Input is what the member types
// at the commands' prompts. It returns what they printed on standard output.
func (t *Terminal) Run(ctx context.Context, block, input string) (string, error) {
	script := placeholder.ReplaceAllStringFunc(block, func(word string) string {
		if typed, known := t.Words[word]; known {
			return typed
		}
		return word
	})
	shell := launch.Command(ctx, "sh", "-ec", script)
	shell.Dir, shell.Env, shell.Stdin = t.Home, append(os.Environ(), t.Env...), strings.NewReader(input)
	return launch.Output(shell)
}
