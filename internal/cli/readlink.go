package cli

import (
	"cmp"
	"errors"
	"io"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"lanternwick.org/wick/internal/core/claim"
)

// onInput stands for a link that comes on standard input. Every user of a machine can read a command's arguments.
const onInput = "-"

var errNoLink = errors.New("give a LINK, or paste one on standard input")

// readLinks lets each command below cmd read from standard input what its usage, or that of a flag, calls LINK.
func (a *app) readLinks(cmd *cobra.Command) {
	for _, child := range cmd.Commands() {
		a.readLinks(child)
	}
	words, run := strings.Fields(cmd.Use)[1:], cmd.RunE
	at := slices.IndexFunc(words, func(word string) bool { return strings.Contains(word, "LINK") })
	var flags []*pflag.Flag
	cmd.Flags().VisitAll(func(flag *pflag.Flag) {
		if name, _ := pflag.UnquoteUsage(flag); name == "LINK" {
			flags = append(flags, flag)
		}
	})
	if at < 0 && flags == nil {
		return
	}
	cmd.Long = cmp.Or(cmd.Long, cmd.Short+".") + "\nType - for LINK and then paste it, so that this machine's other users cannot see it."
	check := cmd.Args
	if check == nil {
		check = cobra.ArbitraryArgs
	}
	// completed puts onInput in the place of a link that has been left out.
	completed := func(args []string) []string {
		if at < 0 || len(args) != len(words)-1 || check(cmd, args) == nil || strings.Contains(strings.Join(args, " "), claim.Suffix) {
			return args
		}
		return slices.Insert(slices.Clone(args), at, onInput)
	}
	cmd.Args = func(cmd *cobra.Command, args []string) error { return check(cmd, completed(args)) }
	cmd.RunE = func(cmd *cobra.Command, args []string) (err error) {
		if args = completed(args); at >= 0 && at < len(args) && args[at] == onInput {
			args[at], err = a.readLink(cmd)
		}
		for _, flag := range flags {
			if err == nil {
				err = a.readFlag(cmd, flag.Value)
			}
		}
		if errors.Is(err, errNoLink) {
			return usageError(cmd, "an argument is missing: "+err.Error())
		} else if err != nil {
			return err
		}
		return run(cmd, args)
	}
}

// readFlag takes a line for each link of a flag that may be repeated.
func (a *app) readFlag(cmd *cobra.Command, value pflag.Value) (err error) {
	list, repeats := value.(pflag.SliceValue)
	if !repeats && value.String() == onInput {
		link, err := a.readLink(cmd)
		return errors.Join(err, value.Set(link))
	} else if !repeats {
		return nil
	}
	links := list.GetSlice()
	for i := range links {
		if links[i] == onInput && err == nil {
			links[i], err = a.readOneLine()
		}
	}
	return errors.Join(err, list.Replace(links))
}

const linkPrompt = "Paste the link, and press Enter:"

// readLink takes all of the input, since mail may have folded a link. But for "connect", the rest is the site's.
func (a *app) readLink(cmd *cobra.Command) (string, error) {
	if cmd.Name() == "connect" {
		return a.readOneLine()
	}
	pasted, err := a.readPasted(linkPrompt, maxMail, func(string) bool { return true })
	return someLink(pasted, err)
}

// readOneLine reads nothing ahead.
func (a *app) readOneLine() (string, error) {
	if a.interactive() {
		a.sayf(linkPrompt)
	}
	var line []byte
	for next := []byte{0}; next[0] != '\n' && len(line) < maxMail; line = append(line, next[0]) {
		if _, err := io.ReadFull(a.in, next); errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return "", err
		}
	}
	return someLink(string(line), nil)
}

func someLink(pasted string, err error) (string, error) {
	if pasted = strings.TrimSpace(pasted); pasted == "" && err == nil {
		return "", errNoLink
	}
	return pasted, err
}
