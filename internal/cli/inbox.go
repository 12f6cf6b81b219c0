package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"

	"github.com/spf13/cobra"

	"lanternwick.org/wick/internal/access/folder"
	"lanternwick.org/wick/internal/access/inbox"
	"lanternwick.org/wick/internal/member/act"
	"lanternwick.org/wick/internal/member/home"
	"lanternwick.org/wick/internal/member/naming"
)

const (
	defaultLargest = 100e6
	defaultRoom    = 2e9
)

func inboxCommand(a *app) *cobra.Command {
	var name string
	var said home.InboxLimits
	cmd := &cobra.Command{
		Use:   "inbox FOLDER",
		Short: "Receive files in a folder, and print the link to send them to",
		Long: "Receive files in FOLDER, and print the link for senders. They open it in \"wick browse\",\n" +
			"or use \"wick send\". Nothing in FOLDER is ever served. To receive while this router is\n" +
			"off, add a second one with \"wick second-router\". \"wick unpublish FOLDER\" closes the inbox.",
		Example: "wick inbox ~/submissions\nwick inbox ~/submissions --max-size 500MB --room 20GB",
		Args:    arguments(1, 1),
	}
	c := newClaiming(a, cmd)
	cmd.Flags().StringVar(&name, "as", "", "the inbox's `NAME`, new or already yours")
	cmd.Flags().Var((*size)(&said.Largest), "max-size", "refuse files over this `SIZE` (at first 100MB)")
	cmd.Flags().Var((*size)(&said.Room), "room", "keep all files in FOLDER within this `SIZE` (at first 2GB)")
	cmd.RunE = func(_ *cobra.Command, args []string) error {
		service, err := a.chooseInbox(args[0], &name, said)
		if err == nil && name == "" {
			name, err = c.nameAfter(service)
		}
		if err != nil {
			return err
		}
		c.Publishes = &act.Publication{Service: service}
		c.Notes = append(c.Notes, fmt.Sprintf("Receiving files of up to %s in %s, which has room for %s.\nThey come from strangers, and one that you open may call a server: open them with the network off.",
			folder.Size(service.Inbox.Largest), printable(string(service.Inbox.Folder)), folder.Size(service.Inbox.Room)))
		c.noteEarlierInbox(name)
		if err := c.run([]string{name}, "http://%s/"); err != nil {
			return err
		}
		return a.confirmWritable(cmd.Context(), service)
	}
	return cmd
}

// chooseInbox makes the folder. If that is an inbox already, it keeps that one's name, and the limits that are not said.
func (a *app) chooseInbox(typed string, name *string, said home.InboxLimits) (service home.Service, _ error) {
	if typed == "" {
		return service, errNoFolderName
	}
	path, err := filepath.Abs(typed)
	if err != nil {
		return service, err
	}
	state, err := a.state()
	if err != nil {
		return service, err
	}
	soundOut(state, path)
	wanted, _ := naming.Clean("site", *name) // a bad name fails the claim
	var before home.Inbox
	for _, b := range state.Blocks {
		for _, s := range b.AllServices() {
			switch same := s.IsInbox() && sameFolder(string(s.Inbox.Folder), path); {
			case same && *name != "" && wanted != b.Name:
				return service, fmt.Errorf("%s is already the inbox %s: choose another folder", printable(path), b.Name)
			case same:
				*name, path, before = b.Name, string(s.Inbox.Folder), s.Inbox
			case s.IsInbox() && wanted == b.Name:
				before = s.Inbox
			}
		}
	}
	limits := chooseLimits(said, before.InboxLimits)
	if !limits.Valid() {
		return service, errors.New("--room must be at least twice --max-size")
	}
	if err := a.checkReceivable(state, path); err != nil {
		return service, fmt.Errorf("%w: name a folder that is only for the inbox", err)
	}
	err = inbox.Prepare(path)
	if old := string(before.Folder); err == nil && old != "" && old != path && locate(old).err == nil {
		err = inbox.CopyReceipts(old, path)
	}
	return home.Service{Port: home.InboxPort, Inbox: home.Inbox{Folder: home.Path(path), InboxLimits: limits}}, err
}

// chooseLimits fits a limit that is not said to the one that is.
func chooseLimits(said, before home.InboxLimits) home.InboxLimits {
	limits := home.InboxLimits{Largest: cmp.Or(said.Largest, before.Largest, defaultLargest), Room: cmp.Or(said.Room, before.Room, defaultRoom)}
	if limits.Valid() {
		return limits
	}
	const files = 4
	return home.InboxLimits{Largest: cmp.Or(said.Largest, limits.Room/files), Room: cmp.Or(said.Room, limits.Largest*files)}
}

// checkReceivable refuses a folder whose files would be served, or lie among the member's own.
func (a *app) checkReceivable(state *home.State, path string) error {
	if there := locate(path); there.silent() {
		return there.err
	} else if there.err == nil && !there.info.IsDir() {
		return fmt.Errorf("%s is a file", printable(path))
	}
	if within(a.path, path) || within(path, a.path) {
		return fmt.Errorf("%s overlaps the router's directory, which has its keys", printable(path))
	}
	if holdsHome(path) {
		return fmt.Errorf("%s holds all your files", printable(path))
	}
	for _, f := range state.Follows {
		if within(path, string(f.Folder)) {
			return fmt.Errorf("%s is in the copy of %s", printable(path), f.Name)
		}
	}
	for _, b := range state.Blocks {
		if slices.ContainsFunc(b.AllServices(), func(s home.Service) bool { return within(path, s.Folder) || within(s.Folder, path) }) {
			return fmt.Errorf("%s overlaps what %s publishes, whose readers would get what you are sent", printable(path), b.Name)
		}
	}
	return nil
}

// checkNoInbox refuses a folder that is to be served, if that would serve what an inbox receives.
func checkNoInbox(state *home.State, path string) error {
	for _, b := range state.Blocks {
		for _, s := range b.AllServices() {
			if received := string(s.Inbox.Folder); s.IsInbox() && (within(received, path) || within(path, received)) {
				return fmt.Errorf("%s overlaps the inbox %s, whose files are only for you", printable(path), b.Name)
			}
		}
	}
	return nil
}

// confirmWritable asks a running router, which as a system service may write less than this command.
func (a *app) confirmWritable(ctx context.Context, service home.Service) error {
	if a.outOfReach(ctx, service) != "" {
		return fmt.Errorf("the router cannot write to %s, so nothing can be delivered. As a system service it needs a BindPaths line for that folder, and a restart", service.Source())
	}
	return nil
}
