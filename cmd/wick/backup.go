package main

import (
	"errors"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"lanternwick.org/wick/internal/backup"
	"lanternwick.org/wick/internal/home"
)

func backupCommand(a *app) *cobra.Command {
	var recipients []string
	key := &secret{app: a}
	cmd := &cobra.Command{
		Use:   "backup FILE [NAME...]",
		Short: "Write your blocks' keys and services to an encrypted file",
		Long: "Write your blocks' keys and what they publish to an encrypted file: all blocks, or just\n" +
			"those named. The passphrase may come from $WICK_PASSPHRASE. The published files\nthemselves, your friends and this router's identity are not in it.",
		Example:           "wick backup /media/stick/blocks.age",
		Args:              arguments(1, unlimited),
		ValidArgsFunction: a.complete(1, unlimited, blockNames),
	}
	key.addFlags(cmd)
	cmd.Flags().StringSliceVar(&recipients, "recipient", nil, "encrypt to an age public `KEY` instead of a passphrase")
	key.addForceFlag(cmd)
	cmd.MarkFlagsMutuallyExclusive("key-file", "recipient")
	cmd.RunE = func(_ *cobra.Command, args []string) error {
		names, err := cleanBlockNames(args[1:])
		if err != nil {
			return err
		}
		dir, config, err := a.settings()
		if err != nil {
			return err
		}
		if err := dir.EnsureSeed(); err != nil { // so that the backup also covers blocks claimed later
			return err
		}
		owner, err := dir.Owner(config.Network)
		if err != nil {
			return err
		}
		contents, err := backup.Of(config.Network, owner.State, owner.Ring, names)
		if err != nil {
			return err
		}
		if err := key.forWriting(recipients); err != nil {
			return err
		}
		if err := key.writeBackup(args[0], contents); err != nil {
			return err
		}
		a.sayf("Wrote %s and %s to %s.", plural(len(contents.Blocks), "claim"), plural(len(contents.Keys), "block key"), args[0])
		if len(contents.Seeds) > 0 {
			a.sayf("It also holds your seed, which owns the blocks that you claim later.")
		}
		if len(contents.Keys) < len(contents.Blocks) {
			a.sayf("Some block keys are not on this router. Keep the backup or phrase that has them.")
		}
		return nil
	}
	return cmd
}

func restoreCommand(a *app) *cobra.Command {
	var noKeys bool
	key := &secret{app: a}
	cmd := &cobra.Command{
		Use:   "restore FILE",
		Short: "Bring the blocks in a backup to this router",
		Long: "Bring the blocks in a backup to this router, new or old; nothing here is lost. If the\n" +
			"first router still runs, both now serve them, and either covers for the other.\nTo shut the first out, follow with \"wick rekey --all\".",
		Example: "wick restore /media/stick/blocks.age",
		Args:    arguments(1, 1),
	}
	key.addFlags(cmd)
	cmd.Flags().StringVar(&key.keyFile, "identity", "", "age's name for --key-file `FILE`")
	cmd.Flags().BoolVar(&noKeys, "no-keys", false, "serve the blocks, but keep the keys that own them off this router")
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
		var restored []backup.Restored
		if err := a.changeBlocks(cmd.Context(), func(owner home.Owner) error {
			restored = contents.Restore(owner)
			return nil
		}); err != nil {
			return err
		}
		a.sayf("Restored %s.", plural(len(restored), "block"))
		return a.printRestored(restored)
	}
	return cmd
}

// prepareFor makes a router if there is none, and checks that it is on the backup's network.
func (a *app) prepareFor(contents *backup.Backup) error {
	_, config, err := a.settings()
	if errors.Is(err, home.ErrNoRouter) {
		config = home.DefaultConfig()
		config.Network = contents.Network
		if _, err = a.create(config); err == nil {
			a.sayf("Made a router in %s. It needs friends: see \"wick card\" and \"wick friend add\".", a.path)
		}
	}
	if err == nil && config.Network != contents.Network {
		return fmt.Errorf("the backup is for the network %q, and this router is on %q: run \"wick set network %s\", or restore into a new --dir",
			contents.Network, config.Network, contents.Network)
	}
	return err
}

func (a *app) printRestored(restored []backup.Restored) error {
	rows := newTable(a.out)
	for _, r := range restored {
		fmt.Fprintf(rows, "%s\t%s\n", r.Name, r.Host)
		if r.Name != r.NameInBackup {
			a.sayf("The backup's %q is named %q here.", r.NameInBackup, r.Name)
		}
		if r.Block == nil || r.Block.Standing != home.Held {
			a.sayf("This router does not serve %s until you run \"wick rekey %[1]s\".", r.Name)
			continue
		}
		for _, service := range r.Block.Services {
			// On this machine the same address may be another program, so the member must see it.
			fmt.Fprintf(rows, "\t  port %s\n", describe(service))
			if _, err := os.Stat(service.Folder); service.Folder != "" && err != nil {
				a.sayf("%s publishes the folder %s, which is missing here: copy it, or run \"wick serve %[1]s %[3]d FOLDER\".", r.Name, service.Folder, service.Port)
			}
		}
	}
	return rows.Flush()
}
