package cli

import (
	"errors"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"lanternwick.org/wick/internal/member/act"
	"lanternwick.org/wick/internal/member/backup"
	"lanternwick.org/wick/internal/member/config"
	"lanternwick.org/wick/internal/member/home"
	"lanternwick.org/wick/internal/member/naming"
)

func restoreCommand(a *app) *cobra.Command {
	var noKeys, resume bool
	cmd := &cobra.Command{
		Use:   "restore FILE",
		Short: "Bring the sites in a backup to this router",
		Long: "Bring the sites in a backup to this router, new or old; nothing here is lost. If the\n" +
			"first router still runs, both now serve them, and either covers for the other.\nTo shut the first out, follow with \"wick rekey NAME\".\n" +
			"Ports and readers' links stay paused until \"wick site resume\", unless the first router\nis on this machine and still publishes them.",
		Example: "wick restore /media/stick/sites.age",
		Args:    arguments(1, 1),
	}
	key := readingSecret(a, cmd)
	cmd.Flags().StringVar(&key.keyFile, "identity", "", "age's name for --key-file `FILE`")
	cmd.Flags().BoolVar(&noKeys, "no-keys", false, "serve the sites, but keep the keys that own them off this router")
	cmd.Flags().BoolVar(&resume, "resume", false, "pause nothing: the backup is up to date, and fits this machine")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		contents, err := key.openBackup(args[0])
		if err != nil {
			return err
		}
		if err := a.prepareFor(contents); err != nil {
			return err
		}
		if noKeys {
			contents.Seeds, contents.Keys = nil, nil
		}
		chosen := slices.Clone(contents.Blocks)
		if resume {
			contents.VetRecent()
		} else {
			contents.Vet()
		}
		a.soundOut(a.path, chosen...)
		var restored []backup.Restored
		if err := a.changeBlocks(cmd.Context(), func(owner home.Owner) (err error) {
			restored, err = act.Restore(owner, contents, resume, a.checkFolderOf)
			return err
		}); err != nil {
			return err
		}
		a.sayf("Restored %s.", plural(len(restored), "site"))
		if len(contents.Keys) > 0 {
			a.sayf("Their keys are now on this router: \"wick keys remove\" takes them off. They are only on this disk and in the backup, so keep that.")
		}
		a.sayOtherHolders(contents)
		a.sayTakenNicknames(contents)
		a.sayHidden(chosen, restored)
		err = a.printRestored(restored, a.news(cmd.Context()))
		if slices.ContainsFunc(restored, func(r backup.Restored) bool { return r.Block == nil || r.Block.Copied }) {
			a.sayf("The backup lacks any option that you chose after it, such as --stay-dark or --after-handshake: give that to \"wick claim NAME\" again.")
			a.sayf("If the router that made the backup is lost: %s", rekeyNext)
		}
		return err
	}
	return cmd
}

func (a *app) sayTakenNicknames(contents *backup.Backup) {
	state, err := a.state()
	for _, wanted := range contents.Nicknames {
		if err == nil && !slices.ContainsFunc(state.Nicknames, func(n home.Nickname) bool { return n.Host == wanted.Host }) {
			a.sayf("The backup's nickname %q is left out, since it leads to another link here. Keep the backup, or remove yours and restore again.", wanted.Name)
		}
	}
}

// prepareFor makes a router if there is none, and checks that it is on the backup's network.
func (a *app) prepareFor(contents *backup.Backup) error {
	_, settings, err := a.settings()
	if errors.Is(err, home.ErrNoRouter) {
		settings = config.Default()
		settings.Network = contents.Network
		if _, err = a.create(settings); err == nil {
			a.sayf("Made a router in %s. It needs friends: see \"wick card\" and \"wick friend add\".", a.path)
			_, settings, err = a.settings() // those that were there already have stayed
		}
	}
	if err == nil && settings.Network != contents.Network {
		return fmt.Errorf("the backup is for the network %q, and this router is on %q: run \"wick set network %s\", or restore into a new --dir",
			contents.Network, settings.Network, contents.Network)
	}
	return err
}

func (a *app) printRestored(restored []backup.Restored, mesh home.Mesh) error {
	rows := newTable(a.out)
	for _, r := range restored {
		if r.Block != nil {
			r.Block.Heed(mesh) // as the router does
			r.Host = r.Block.Host()
		}
		fmt.Fprintf(rows, "%s\t%s\n", r.Name, r.Host)
		if r.Name != r.NameInBackup {
			a.sayf("The backup's %q is named %q here.", r.NameInBackup, r.Name)
		}
		if r.Block != nil {
			a.sayListing(r.Block)
			a.sayPaused(r.Block)
		}
		if r.Block != nil && r.Block.SplitsDeliveries() {
			a.sayf("The inbox %s opens here only after \"wick rekey %s\", which has any second router send on its deliveries.", r.Name, naming.Quote(r.Name))
		}
		if r.Block == nil || r.Block.Standing != home.Held {
			a.sayf("This router does not serve %s until you run \"wick rekey %s\".", r.Name, naming.Quote(r.Name))
			continue
		}
		for _, service := range r.Block.Services {
			fmt.Fprintf(rows, "\t  port %s\n", describe(service))
		}
		a.sayMissing(r.Block)
	}
	return rows.Flush()
}

// sayMissing names a restored block's folders that are not on this machine, and the command that names another.
func (a *app) sayMissing(b *home.Block) {
	for _, service := range b.AllServices() {
		if service.Target != "" || locate(service.Source()).err == nil {
			continue
		}
		command := fmt.Sprintf("serve %s %d FOLDER", naming.Quote(b.Name), service.Port)
		if service.Port == httpPort {
			command = either(service.IsInbox(), "inbox", "publish") + " FOLDER --as " + naming.Quote(b.Name)
		}
		a.sayf("%s has the folder %s, which is missing here: copy it, or run \"wick %s\".", b.Name, service.Source(), command)
	}
}

// sayHidden tells which blocks are better hidden here than in the backup, and how to have them as they were.
func (a *app) sayHidden(chosen []home.Block, restored []backup.Restored) {
	before := home.State{Blocks: chosen}
	for _, r := range restored {
		if r.Block == nil {
			continue
		}
		was := before.BlockAt(r.Block.Address)
		flags := either(was.Legs < r.Block.Legs, fmt.Sprintf(" --legs %d", was.Legs), "") + either(was.WideLeg && !r.Block.WideLeg, " --wide-leg", "") +
			either(was.Depot && !r.Block.Depot, " --depot", "")
		if flags != "" {
			a.sayf("The backup has %s with%s, which gives up some secrecy, and is not in effect here. If you still want that, run \"wick claim %s%[2]s\".",
				r.Name, flags, naming.Quote(r.Name))
		}
	}
}

// sayOtherHolders tells of the routers that the backup's router was in step with, and that this one is not.
func (a *app) sayOtherHolders(contents *backup.Backup) {
	for _, b := range contents.Blocks {
		if len(b.Holders) > 0 {
			a.sayf("These second routers of %s follow the router that made the backup: %s. If that is gone, they fall behind until you rekey and invite them again.",
				b.Name, orElse(collect(b.Holders, func(h home.Holder) string { return h.Name }), ""))
		}
	}
	if len(contents.Followed) > 0 {
		a.sayf("That router also served these sites by invitation: %s. Ask their owners for new invitations. If it was seized, tell them, since it had all their links.",
			orElse(contents.Followed, ""))
	}
}
