package cli

import (
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"github.com/spf13/cobra"
)

// typesetFlag matches a flag whose hyphens a word processor or a mail program has turned into a dash.
var typesetFlag = regexp.MustCompile(`^[\p{Pd}−]{1,2}([a-z][a-z-]+)(=.*)?$`)

// plainFlags respells such flags, and those with one hyphen. "—unlisted" would otherwise be the name of a new block.
func plainFlags(root *cobra.Command, args []string) []string {
	cmd, _, _ := root.Find(args) // an unknown command is reported when it is run
	args = slices.Clone(args)
	for i := 0; i < len(args) && args[i] != "--"; i++ {
		if match := typesetFlag.FindStringSubmatch(args[i]); match != nil && (cmd.Flag(match[1]) != nil || match[1] == "help") {
			args[i] = "--" + match[1] + match[2]
		}
	}
	return args
}

// takesPath matches the usage of a command that is given a file or a folder.
var takesPath = regexp.MustCompile(`FOLDER|FILE|PATH|TARGET`)

// expandHome does what a shell does not for "~/My Essays" in quotes. "wick inbox" would otherwise make a folder named ~,
// which is dangerous to remove. Where there is such a folder already, it is the one meant.
func expandHome(root *cobra.Command, args []string) []string {
	cmd, _, _ := root.Find(args) // an unknown command is reported when it is run
	own, err := os.UserHomeDir()
	if err != nil || !takesPath.MatchString(cmd.Use) {
		return args
	}
	args = slices.Clone(args)
	for i, arg := range args {
		if !strings.HasPrefix(filepath.ToSlash(arg), "~/") {
			continue
		}
		if _, err := os.Lstat("~"); err != nil {
			args[i] = own + arg[1:]
		}
	}
	return args
}

// withoutEquals reads NAME=VALUE and NAME = VALUE, which is how "wick set" prints a setting.
func withoutEquals(args []string) []string {
	if name, value, found := strings.Cut(args[0], "="); found && value == "" && len(args) > 1 {
		return append([]string{name}, args[1:]...)
	} else if found {
		return append([]string{name, strings.TrimSpace(value)}, args[1:]...)
	}
	if len(args) > 2 && args[1] == "=" {
		return slices.Delete(slices.Clone(args), 1, 2)
	}
	return args
}
