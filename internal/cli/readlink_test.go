package cli

import (
	"io"
	"os"
	"regexp"
	"slices"
	"testing"

	"github.com/spf13/cobra"
)

func TestNoExampleHasALinkAmongItsArguments(t *testing.T) {
	var visit func(*cobra.Command)
	visit = func(cmd *cobra.Command) {
		if regexp.MustCompile(`LINK|[a-z2-7]{63}`).MatchString(cmd.Example) {
			t.Errorf("%s: %s", cmd.CommandPath(), cmd.Example)
		}
		for _, child := range cmd.Commands() {
			visit(child)
		}
	}
	visit(rootCommand(&app{}))
}

func TestConnectLeavesAllButTheFirstLineToTheSite(t *testing.T) {
	var got []string
	in, typing, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	defer in.Close()
	_, _ = typing.WriteString("ada.wick\nhello\n")
	typing.Close()
	cmd := &cobra.Command{Use: "connect LINK PORT", RunE: func(_ *cobra.Command, args []string) error { got = args; return nil }}
	(&app{in: in}).readLinks(cmd)
	err = cmd.RunE(cmd, []string{"-", "22"})
	if rest, _ := io.ReadAll(in); err != nil || !slices.Equal(got, []string{"ada.wick", "22"}) || string(rest) != "hello\n" {
		t.Errorf("it got %q and %v, and left %q", got, err, rest)
	}
}
