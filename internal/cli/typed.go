package cli

import (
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
