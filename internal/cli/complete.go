package cli

import (
	"slices"

	"github.com/spf13/cobra"

	"lanternwick.org/wick/internal/member/home"
)

// complete offers names from the state for the arguments at positions first to last.
func (a *app) complete(first, last int, names func(*home.State) []string) cobra.CompletionFunc {
	return func(_ *cobra.Command, args []string, _ string) ([]string, cobra.ShellCompDirective) {
		state, err := a.state()
		if err != nil || len(args) < first || len(args) > last {
			return nil, cobra.ShellCompDirectiveDefault
		}
		return slices.DeleteFunc(names(state), func(name string) bool { return slices.Contains(args, name) }), cobra.ShellCompDirectiveNoFileComp
	}
}

func collect[T, U any](items []T, field func(T) U) []U {
	fields := make([]U, len(items))
	for i, item := range items {
		fields[i] = field(item)
	}
	return fields
}

func blockNames(s *home.State) []string {
	return collect(s.Blocks, func(b home.Block) string { return b.Name })
}

func friendNames(s *home.State) []string {
	return collect(s.Friends, func(f home.Friend) string { return f.Name })
}

func nicknames(s *home.State) []string {
	return collect(s.Nicknames, func(n home.Nickname) string { return n.Name })
}
