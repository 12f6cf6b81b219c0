package cli

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/member/home"
	"lanternwick.org/wick/internal/member/phrase"
)

func phraseCommand(a *app) *cobra.Command {
	var from string
	cmd := &cobra.Command{
		Use:   "phrase",
		Short: "Print the words that bring back every site",
		Long: "Print the recovery phrase, to copy onto paper. It brings back every site that you have\n" +
			"claimed or will claim here, and gives them to anyone who reads it. Sites that you\nrestored from another router may have a phrase of their own.",
		Example: "wick keys phrase",
		Args:    arguments(0, 0),
	}
	cmd.Flags().StringVar(&from, "keys", "", "print the phrase of a backup `FILE`")
	key := readingSecret(a, cmd)
	cmd.RunE = func(*cobra.Command, []string) error {
		if from != "" {
			opened, err := key.openBackup(from)
			if err != nil {
				return err
			}
			return a.printPhrases(opened.Network, home.Owner{
				Network: claim.NetworkNamed(opened.Network), State: &home.State{Blocks: opened.Blocks}, Ring: opened.Keyring(),
			})
		}
		dir, config, owner, err := a.seededOwner()
		if err == nil {
			err = a.disownShown(dir, owner.Ring.Seeds...)
		}
		if err != nil {
			return err
		}
		return a.printPhrases(config.Network, owner)
	}
	return cmd
}

// printPhrases shows a phrase only if it owns one of the blocks at hand, or there are none yet.
func (a *app) printPhrases(network string, owner home.Owner) error {
	seeds := owner.Ring.Seeds
	beyond := owner.BeyondPhrases(seeds...)
	switch {
	case len(beyond) > 0 && len(beyond) == len(owner.Names()):
		return fmt.Errorf("the phrase that owns %s is not here: use your paper, run this where you first claimed it, or name a backup of all your sites with --keys FILE", orElse(beyond, ""))
	case len(seeds) == 0:
		return errors.New("the phrase is not on this router: use your paper, or name a backup of all your sites with --keys FILE")
	}
	err := a.showWordsAWhile(network, seeds, beyond)
	if later := owner.Unproven(); len(later) > 0 {
		a.sayf("A later copy of this disk had %s, which may have another phrase. Keep any paper that you have, and test it with \"wick keys recover --check\".", orElse(later, ""))
	}
	return err
}

// showWordsAWhile leaves them in a file or a pipe, but not in a terminal.
func (a *app) showWordsAWhile(network string, seeds []phrase.Seed, beyond []string) error {
	if !isTerminal(a.out) || !a.hasSecondScreen() {
		return a.showWords(network, seeds, beyond)
	}
	_, err := privately(context.Background(), a, func() (string, error) {
		if err := a.showWords(network, seeds, beyond); err != nil {
			return "", err
		}
		return a.readPasted("Press Enter once you have copied the words. They then leave the screen.", 100, func(string) bool { return true })
	})
	return err
}

// showWords prints phrases, and says which blocks they do not own.
func (a *app) showWords(network string, seeds []phrase.Seed, beyond []string) error {
	const perLine = 4
	a.sayf("Copy this onto paper, with the network's name, %q. Whoever reads it owns %s.", network,
		either(len(beyond) == 0, "your sites", "the sites that you claim with it"))
	if len(seeds) > 1 {
		a.sayf("Your sites come from %d routers, so you need all %[1]d phrases.", len(seeds))
	}
	rows := newTable(a.out)
	for n, seed := range seeds {
		if n > 0 {
			fmt.Fprintln(rows)
		}
		for i, word := range seed.Words() {
			fmt.Fprintf(rows, "%2d. %s%c", i+1, word, "\t\t\t\n"[i%perLine])
		}
	}
	err := rows.Flush()
	a.sayBeyond(beyond)
	return err
}

// sayBeyond tells which of the router's blocks a phrase does not own.
func (a *app) sayBeyond(names []string) {
	if len(names) > 0 {
		a.sayf("This phrase does not bring back %s. That takes the phrase of the router that made the first claim, so keep that one too.", orElse(names, ""))
	}
}

func recoverCommand(a *app) *cobra.Command {
	var check, links bool
	cmd := &cobra.Command{
		Use:   "recover",
		Short: "Bring back every site from the recovery phrase",
		Long: "Read the recovery phrase from standard input, and find its sites in the mesh. The router\n" +
			"must be running, with a friend up. Their keys are stored here, but nothing changes in\nthe mesh until you rekey. With --links, the words may also be from \"wick friend unlock\".",
		Example: "wick keys recover\nwick site rename block-jc7te essays\nwick rekey essays",
		Args:    arguments(0, 0),
	}
	wait := newPatience(a, cmd)
	cmd.Flags().BoolVar(&check, "check", false, "only list the sites, to test your paper copy; store nothing")
	cmd.Flags().BoolVar(&links, "links", false, "only bring back the secret links that an old disk lacks")
	cmd.MarkFlagsMutuallyExclusive("check", "links")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		_, config, owner, err := a.owner()
		if err != nil {
			return err
		}
		if err := wait.forNews(cmd.Context()); err != nil {
			return fmt.Errorf("your sites are found through the mesh, but %w", err)
		}
		seed, err := a.readPhrase(nil)
		if err != nil {
			return err
		}
		keys, mesh, err := a.findKeys(cmd.Context(), claim.NetworkNamed(config.Network), seed)
		if err != nil {
			return err
		}
		if links {
			return a.openLinks(cmd.Context(), mesh, seed)
		} else if len(keys) == 0 {
			return fmt.Errorf("the phrase is valid, but owns no site that this router has heard of on the network %q: "+
				"check the network's name, and that your friends are joined to the rest", config.Network)
		}
		a.sayf("The phrase owns %s.", plural(len(keys), "site"))
		a.sayBeyond(owner.BeyondPhrases(seed))
		if !check {
			return a.keepRecovered(cmd.Context(), mesh, seed, keys)
		}
		for _, key := range keys {
			a.printf("%s", key.Link(mesh).Host())
		}
		return nil
	}
	return cmd
}

// findKeys tries the seed on every claim that the router knows. Nothing is asked of other routers.
func (a *app) findKeys(ctx context.Context, network claim.Network, seed phrase.Seed) (keys []home.BlockKey, mesh home.Mesh, _ error) {
	blocks, err := a.router().Blocks(ctx)
	if err != nil {
		return nil, mesh, err
	}
	claims, err := a.router().Claims(ctx, blocks)
	if err != nil {
		return nil, mesh, err
	}
	mesh.Network = network
	if mesh.Has, err = a.claimed(ctx); err != nil {
		return nil, mesh, err
	}
	ring := home.Keyring{Seeds: []phrase.Seed{seed}}
	for i := range claims {
		if key, ours := ring.Recover(mesh, &claims[i]); ours {
			key.Name = "block-" + key.Host[:5]
			keys = append(keys, key)
		}
	}
	return keys, mesh, nil
}

func (a *app) openLinks(ctx context.Context, mesh home.Mesh, seed phrase.Seed) error {
	var opened, left int
	if err := a.changeBlocks(ctx, func(o home.Owner) error { opened, left = o.OpenLinks(seed, mesh); return nil }); err != nil {
		return err
	}
	a.sayf("The words have opened %s. \"wick status\" shows what is left to do.", plural(opened, "link"))
	if left > 0 {
		return fmt.Errorf("other words are needed for %s", plural(left, "link"))
	}
	return nil
}

func (a *app) keepRecovered(ctx context.Context, mesh home.Mesh, seed phrase.Seed, keys []home.BlockKey) error {
	rows, idle := newTable(a.out), 0
	err := a.changeBlocks(ctx, func(owner home.Owner) error {
		owner.AddSeed(seed)
		owner.State.OpenLinks(seed, mesh)
		for _, key := range keys {
			name := owner.AddKey(key)
			owner.Claimed = mesh.Has
			fmt.Fprintf(rows, "%s\t%s\n", name, owner.Link(name).Host())
			if owner.State.Block(name) == nil {
				idle++
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	a.sayf("The keys are only on this disk and on your paper, so keep that.")
	if err := rows.Flush(); err != nil || idle == 0 {
		return err
	}
	a.sayf("Next: " + rekeyNext + "\n" +
		"Paper holds no names or services, so tell the sites by their links, and use\n" +
		"\"wick site rename\" and \"wick publish FOLDER --as NAME\".\n" +
		"It lists no readers either, so wick cannot know who they were, or who was revoked.\n" +
		"\"wick link add NAME READER\" gives the same link as before for the same READER. It makes\n" +
		"a new one only if the mesh was told that the old one was revoked.\n" +
		"Then \"wick keys remove\" takes the keys off again.")
	return nil
}

// readPhrase never takes the phrase as an argument, which would leave it in the shell's history.
// In a terminal it asks again after a mistake, which includes a phrase that a non-nil check refuses.
func (a *app) readPhrase(check func(phrase.Seed) error) (phrase.Seed, error) {
	a.awaitsPhrase = false
	return privately(context.Background(), a, func() (phrase.Seed, error) { return a.askForPhrase(check) })
}

// askForPhrase is readPhrase within a dialogue that is held privately.
func (a *app) askForPhrase(check func(phrase.Seed) error) (phrase.Seed, error) {
	prompt := fmt.Sprintf("Type the %d words of your recovery phrase:", phrase.Words)
	for {
		text, err := a.readPasted(prompt, phrase.MaxText, func(text string) bool { return len(phrase.Split(text)) >= phrase.Words })
		if err != nil {
			return phrase.Seed{}, err
		} else if text == "" && a.interactive() { // the terminal has gone
			return phrase.Seed{}, errStopped
		}
		seed, err := phrase.Parse(text)
		if err == nil && check != nil {
			err = check(seed)
		}
		if err == nil || !a.interactive() || strings.TrimSpace(text) == "" {
			return seed, err
		}
		a.sayf("Not yet: %v.", err)
		prompt = fmt.Sprintf("Type all %d words again, or only press Enter to give up:", phrase.Words)
	}
}
