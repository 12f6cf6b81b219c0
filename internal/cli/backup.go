package cli

import (
	"github.com/spf13/cobra"

	"lanternwick.org/wick/internal/member/backup"
)

func backupCommand(a *app) *cobra.Command {
	var recipients []string
	cmd := &cobra.Command{
		Use:   "backup FILE [NAME...]",
		Short: "Write your sites' keys and services to an encrypted file",
		Long: "Write your sites' keys, links and what they publish to a new encrypted file: all sites, or just\n" +
			"those named. If FILE is a folder, the file goes there, named by the time. The passphrase may come\n" +
			"from $WICK_PASSPHRASE. The published files, your friends and this router's identity are not in it.",
		Example:           "wick backup /media/stick",
		Args:              arguments(1, unlimited),
		ValidArgsFunction: a.complete(1, unlimited, blockNames),
	}
	key := writingSecret(a, cmd)
	cmd.Flags().StringSliceVar(&recipients, "recipient", nil, "encrypt to an age public `KEY` instead of a passphrase")
	cmd.MarkFlagsMutuallyExclusive("key-file", "recipient")
	cmd.RunE = func(_ *cobra.Command, args []string) error {
		names, err := cleanBlockNames(args[1:])
		if err != nil {
			return err
		}
		dir, config, owner, err := a.seededOwner()
		if err != nil {
			return err
		}
		contents, err := backup.Of(config.Network, owner.State, owner.Ring, names)
		if err != nil {
			return err
		}
		contents.Origin = backup.OriginOf(dir)
		path, err := key.placeBackup(args[0])
		if err != nil {
			return err
		}
		if err := key.forWriting(recipients); err != nil {
			return err
		}
		if err := key.writeBackup(path, contents); err != nil {
			return err
		}
		a.sayf("Wrote %s and %s to %s. The published files are not in it.", plural(len(contents.Blocks), "site"), plural(len(contents.Keys), "site key"), path)
		if len(contents.Seeds) > 0 && owner.Ring.Removed {
			a.sayf("It also holds a recovery phrase that you have restored here. That owns none of the sites that you claim later.")
		} else if len(contents.Seeds) > 0 {
			a.sayf("It also holds this router's recovery phrase, which owns the sites that you claim here later.")
		}
		if unowned := contents.Keyring().Unowned(owner.Network, contents.Blocks); len(unowned) > 0 {
			a.sayf("It lacks the keys of %s, which are not on this router. Keep the backup or phrase that has them.", orElse(unowned, ""))
		}
		return nil
	}
	return cmd
}
