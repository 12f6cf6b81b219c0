package cli

import (
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"lanternwick.org/wick/internal/access/program"
	"lanternwick.org/wick/internal/member/config"
	"lanternwick.org/wick/internal/member/home"
	"lanternwick.org/wick/internal/member/naming"
)

func setCommand(a *app) *cobra.Command {
	return &cobra.Command{
		Use:   "set [NAME [VALUE...]]",
		Short: "Show or change settings",
		Long: "List the settings, explain one, or change it. They live in config.toml in the router's\n" +
			"directory. The value \"\" empties a setting.",
		Example: "wick set limit_mbit 5\nwick set monthly_gb 500\nwick set first_hop_friends ada ben",
		ValidArgsFunction: a.complete(0, 0, func(*home.State) []string {
			return collect(config.Settings, func(s config.Setting) string { return s.Name })
		}),
		RunE: func(cmd *cobra.Command, args []string) error {
			if len(args) > 0 {
				args = withoutEquals(args)
			}
			if len(args) < 2 {
				return a.showSettings(args)
			}
			setting, err := config.Find(args[0])
			if err != nil {
				return err
			}
			dir, err := a.open()
			if err != nil {
				return err
			}
			value := strings.Join(args[1:], " ")
			if setting.Name == "first_hop_friends" {
				value = a.friendList(args[1:])
			}
			if err := checkSetting(dir, setting, value); err != nil {
				return err
			}
			settings, err := dir.Choose(setting, value)
			if err != nil {
				return err
			}
			a.printf("%s", setting.Line(settings))
			if err = a.applyAll(cmd.Context()); err == nil {
				a.awaitKept(cmd.Context())
			}
			return err
		},
	}
}

// friendList puts commas between friends' names. A space within an argument separates two, unless it is part of a name.
func (a *app) friendList(args []string) string {
	state, err := a.state()
	var names []string
	for piece := range strings.SplitSeq(strings.Join(args, ","), ",") {
		if name, _ := naming.Clean("friend", piece); err == nil && state.Friend(name) != nil {
			names = append(names, name)
		} else {
			names = append(names, strings.Fields(piece)...)
		}
	}
	return strings.Join(names, ",")
}

// checkSetting refuses a value that is well formed, but would cut this router's blocks off, or publish the router.
func checkSetting(dir *home.Dir, setting config.Setting, value string) error {
	var wanted config.Config
	if err := setting.Assign(&wanted, value); err != nil {
		return err
	}
	owner, err := dir.Owner(wanted.Network)
	if err != nil {
		return err
	}
	for _, name := range wanted.FirstHopFriends {
		if owner.State.Friend(name) == nil {
			return noSuchFriend(owner.State, name)
		}
	}
	if err := refusePublished(owner.State, wanted); err != nil {
		return err
	}
	if wanted.Network != "" && owner.Verify() != nil {
		return fmt.Errorf("your sites belong to another network than %q: for that one, make a second router with \"wick init --dir DIR --network %s\"", wanted.Network, wanted.Network)
	}
	return nil
}

func (a *app) showSettings(names []string) error {
	_, settings, err := a.settings()
	if err != nil {
		return err
	}
	if len(names) == 0 {
		for _, setting := range config.Settings {
			a.printf("%s", setting.Line(settings))
		}
		return nil
	}
	setting, err := config.Find(names[0])
	if err != nil {
		return err
	}
	a.sayf("%s", setting.Help)
	a.printf("%s", setting.Line(settings))
	return nil
}

func reloadCommand(a *app) *cobra.Command {
	return &cobra.Command{
		Use:     "reload",
		Short:   "Check config.toml, and have a running router read it again",
		Example: "nano ~/.config/wick/config.toml && wick reload",
		Args:    arguments(0, 0),
		RunE: func(cmd *cobra.Command, _ []string) error {
			if _, _, err := a.settings(); err != nil {
				return err
			}
			err := a.applyAll(cmd.Context())
			if err == nil {
				a.awaitKept(cmd.Context()) // an edit by hand may have shut somebody out
			}
			return err
		},
	}
}

// refusePublished fails if the router would listen on a port that a block publishes.
func refusePublished(s *home.State, settings config.Config, forwards ...home.Forward) error {
	for _, b := range s.Blocks {
		for _, service := range b.AllServices() {
			if program.CheckNotRouters(service, settings, forwards...) != nil {
				return fmt.Errorf("%s publishes %s, so its visitors would reach the router itself: choose another port, or first run \"wick unserve %s %d\"",
					b.Name, service.Target, naming.Quote(b.Name), service.Port)
			}
		}
	}
	return nil
}
