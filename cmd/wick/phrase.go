package main

import (
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/member/home"
	"lanternwick.org/wick/internal/member/phrase"
)

func phraseCommand(a *app) *cobra.Command {
	var from string
	cmd := &cobra.Command{
		Use:   "phrase",
		Short: "Print the words that bring back every block",
		Long: "Print the recovery phrase, to copy onto paper. It brings back every block that you have\n" +
			"claimed or will claim, and gives them to anyone who reads it.",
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
			return a.printPhrases(opened.Network, opened.Keyring())
		}
		_, config, owner, err := a.seededOwner()
		if err != nil {
			return err
		}
		return a.printPhrases(config.Network, owner.Ring)
	}
	return cmd
}

func (a *app) printPhrases(network string, ring *home.Keyring) error {
	const perLine = 4
	if len(ring.Seeds) == 0 {
		return errors.New("the phrase is not on this router: use your paper, or name a backup of all your blocks with --keys FILE")
	}
	a.sayf("Copy this onto paper, with the network's name, %q. Whoever reads it owns your blocks.", network)
	if len(ring.Seeds) > 1 {
		a.sayf("Your blocks come from %d routers, so you need all %[1]d phrases.", len(ring.Seeds))
	}
	rows := newTable(a.out)
	for n, seed := range ring.Seeds {
		if n > 0 {
			fmt.Fprintln(rows)
		}
		for i, word := range seed.Words() {
			fmt.Fprintf(rows, "%2d. %s%c", i+1, word, "\t\t\t\n"[i%perLine])
		}
	}
	err := rows.Flush()
	for _, key := range ring.Keys {
		if !ring.Covers(claim.NetworkNamed(network), key) {
			a.sayf("This does not bring back %s, which needs the phrase of the router that first claimed it.", key.Name)
		}
	}
	return err
}

func recoverCommand(a *app) *cobra.Command {
	var check bool
	cmd := &cobra.Command{
		Use:   "recover",
		Short: "Bring back every block from the recovery phrase",
		Long: "Read the recovery phrase from standard input, and find its blocks in the mesh. The router\n" +
			"must be running, with a friend up. Their keys are stored here, but nothing changes in\nthe mesh until you rekey.",
		Example: "wick keys recover\nwick rekey --all",
		Args:    arguments(0, 0),
	}
	wait := newPatience(a, cmd)
	cmd.Flags().BoolVar(&check, "check", false, "only list the blocks, to test your paper copy; store nothing")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		_, config, err := a.settings()
		if err != nil {
			return err
		}
		if err := wait.forNews(cmd.Context()); err != nil {
			return fmt.Errorf("your blocks are found through the mesh, but %w", err)
		}
		seed, err := a.readPhrase()
		if err != nil {
			return err
		}
		keys, err := a.findKeys(cmd.Context(), claim.NetworkNamed(config.Network), seed)
		if err != nil {
			return err
		}
		if len(keys) == 0 {
			return fmt.Errorf("the phrase is valid, but owns no block that this router has heard of on the network %q: "+
				"check the network's name, and that your friends are joined to the rest", config.Network)
		}
		a.sayf("The phrase owns %s.", plural(len(keys), "block"))
		if !check {
			return a.keepRecovered(cmd.Context(), seed, keys)
		}
		for _, key := range keys {
			a.printf("%s", key.Link(claim.NetworkNamed(config.Network)).Host())
		}
		return nil
	}
	return cmd
}

// findKeys tries the seed on every claim that the router knows. Nothing is asked of other routers.
func (a *app) findKeys(ctx context.Context, network claim.Network, seed phrase.Seed) ([]home.BlockKey, error) {
	blocks, err := a.router().Blocks(ctx)
	if err != nil {
		return nil, err
	}
	claims, err := a.router().Claims(ctx, blocks)
	if err != nil {
		return nil, err
	}
	var keys []home.BlockKey
	ring := home.Keyring{Seeds: []phrase.Seed{seed}}
	for i := range claims {
		if key, ours := ring.Derives(network, &claims[i]); ours {
			key.Name = "block-" + key.Host[:5]
			keys = append(keys, key)
		}
	}
	return keys, nil
}

func (a *app) keepRecovered(ctx context.Context, seed phrase.Seed, keys []home.BlockKey) error {
	rows, idle := newTable(a.out), 0
	err := a.changeBlocks(ctx, func(owner home.Owner) error {
		owner.Ring.AddSeed(seed)
		for _, key := range keys {
			name := owner.AddKey(key)
			if fmt.Fprintf(rows, "%s\t%s\n", name, owner.Link(name).Host()); owner.State.Block(name) == nil {
				idle++
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	if err := rows.Flush(); err != nil || idle == 0 {
		return err
	}
	a.sayf("Next: \"wick rekey --all\" moves them to this router. Paper holds no names, services or\n" +
		"readers' links, so tell the blocks by their links, and use \"wick block rename\" and\n" +
		"\"wick publish FOLDER --as NAME\". Then \"wick keys remove\" takes the keys off again.")
	return nil
}

// readPhrase never takes the phrase as an argument, which would leave it in the shell's history.
func (a *app) readPhrase() (phrase.Seed, error) {
	text, err := a.readPasted(fmt.Sprintf("Type the %d words of your recovery phrase:", phrase.Words), phrase.MaxText,
		func(text string) bool { return len(phrase.Split(text)) >= phrase.Words })
	if err != nil {
		return phrase.Seed{}, err
	}
	return phrase.Parse(text)
}
