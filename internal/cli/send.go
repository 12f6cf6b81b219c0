package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"lanternwick.org/wick/internal/access/control"
	"lanternwick.org/wick/internal/access/folder"
	"lanternwick.org/wick/internal/access/inbox"
	"lanternwick.org/wick/internal/access/metadata"
	"lanternwick.org/wick/internal/access/outbox"
	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/disk"
	"lanternwick.org/wick/internal/member/home"
)

const (
	// shortID is how many digits name an entry of the outbox.
	shortID = 8
	// A file over slowCopy takes longer to copy than to ask about. The inbox gets sizeWait to answer.
	slowCopy = 50e6
	sizeWait = 5 * time.Second
)

func sendCommand(a *app) *cobra.Command {
	var allow bool
	var names penNames
	cmd := &cobra.Command{
		Use:   "send FILE LINK",
		Short: "Send a file to somebody's inbox",
		Long: "Send FILE, with its name, to the inbox at LINK. Only that inbox's owner can read it. A file\n" +
			"that names an author or a place is not sent until you agree. If the inbox is away, a copy\n" +
			"waits in \"wick outbox\", and your router delivers it later.",
		Example: "wick send novel.odt",
	}
	cmd.Args = func(cmd *cobra.Command, args []string) error {
		if len(args) > 1 && locate(args[1]).named && (len(args) > 2 || strings.Contains(args[0], claim.Suffix) && !locate(args[0]).named) {
			return usageError(cmd, "name one file, and then the link")
		}
		return arguments(2, 2)(cmd, args)
	}
	cmd.Flags().Var(&names, "name", "let this `PEN-NAME` through")
	cmd.Flags().BoolVar(&allow, "allow", false, "send it although it names an author or a place")
	cmd.RunE = func(_ *cobra.Command, args []string) error {
		state, err := a.state()
		if err != nil {
			return err
		}
		to, err := findDestination(state, args[1])
		if err != nil {
			return err
		}
		box, err := a.outbox()
		if err != nil {
			return err
		}
		sending, err := box.Begin()
		if err != nil {
			return fmt.Errorf("nothing was sent: %w", err)
		}
		defer sending.End()
		if err := a.checkSize(cmd.Context(), args[0], to.host); err != nil {
			return fmt.Errorf("nothing was sent: %w", err)
		}
		entry, err := enqueue(sending, args[0], to.host, func(found metadata.Traces) bool { return allow || found.Within(names) })
		if err != nil {
			return fmt.Errorf("nothing was sent: %w", err)
		}
		ctx, stop := untilStopped(cmd)
		defer stop()
		return a.deliver(ctx, sending, entry)
	}
	return cmd
}

func (a *app) outbox() (outbox.Outbox, error) {
	dir, err := a.open()
	if err != nil {
		return outbox.Outbox{}, err
	}
	return outbox.In(inbox.Machine, dir.Path("")), dir.CheckOwner()
}

func (a *app) checkSize(ctx context.Context, path, host string) error {
	info := locate(path).info
	if info == nil || info.Size() <= slowCopy {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, sizeWait)
	defer cancel()
	return inbox.CheckSize(ctx, func(ctx context.Context) (net.Conn, error) { return a.router().Dial(ctx, "tcp", host, home.InboxPort) }, info.Size())
}

// enqueue copies a file to the outbox, unless it would give the member away.
func enqueue(box *outbox.Sending, path, host string, agreed func(metadata.Traces) bool) (outbox.Entry, error) {
	there := locate(path)
	if there.err != nil {
		return outbox.Entry{}, there.err
	} else if !disk.IsFile(there.info) {
		return outbox.Entry{}, fmt.Errorf("%s is not a file: to send a folder, pack it into one first", printable(path))
	}
	file, err := os.Open(path)
	if err != nil {
		return outbox.Entry{}, err
	}
	defer file.Close()
	return box.Add(host, filepath.Base(path), io.NewSectionReader(file, 0, there.info.Size()), func(copied *io.SectionReader) error {
		found := metadata.Find(filepath.Base(path), copied)
		if agreed(found) {
			return nil
		}
		return fmt.Errorf("%s names %s.\nClean it, for instance with mat2, or %s", printable(path), found,
			either(found.OnlyNames(), "let a pen name through with --name PEN-NAME", "send it as it is with --allow"))
	})
}

func (a *app) deliver(ctx context.Context, box *outbox.Sending, entry outbox.Entry) error {
	if entry.Delivered.IsZero() {
		a.sayf("Sending %s (%s)...", entry.Name, folder.Size(entry.Size))
		if err := a.router().Deliver(ctx, entry.ID.String()); err != nil {
			if left, _ := box.List(); !slices.ContainsFunc(left, func(e outbox.Entry) bool { return e.ID == entry.ID }) {
				return fmt.Errorf("%s was not delivered: %w", entry.Name, err)
			}
			why := either(errors.Is(err, control.ErrUnreachable) && !errors.Is(err, control.ErrOffline), " Its router may be off, or your link may have been revoked.", "")
			return laterError{fmt.Errorf("%s is not delivered yet: %w.%s\nIt waits in the outbox, and your router keeps trying whenever it runs. \"wick outbox\" tells how that goes", entry.Name, withCause(ctx, err), why)}
		}
	} else {
		a.sayf("Your router has delivered this file meanwhile, so it is not sent again.")
	}
	a.printf("Delivered %s.", entry.Name)
	box.Told(entry)
	return nil
}

func outboxCommand(a *app) *cobra.Command {
	var cancel string
	cmd := &cobra.Command{
		Use:   "outbox",
		Short: "Show the files that wait to be delivered",
		Long: "Show the files that \"wick send\" has left for your router to deliver, and for a week those\n" +
			"that it has. It tries at random times, which do not show when you come online.\nTo try now, run the same \"wick send\" again: nothing arrives twice.",
		Example: "wick outbox\nwick outbox --cancel 3fa85c10",
		Args:    arguments(0, 0),
	}
	cmd.Flags().StringVar(&cancel, "cancel", "", "take out the file with this `NUMBER`, and erase its copy")
	cmd.RunE = func(*cobra.Command, []string) error {
		box, err := a.outbox()
		if err != nil {
			return err
		}
		entries, unread := box.List()
		if cmd.Flags().Changed("cancel") {
			at := slices.IndexFunc(entries, func(e outbox.Entry) bool {
				return strings.EqualFold(e.ID.String()[:shortID], strings.TrimSpace(cancel))
			})
			if at < 0 {
				return errors.New("the outbox has no file with that number: \"wick outbox\" shows each one's first")
			}
			return a.cancelDelivery(cmd.Context(), box, entries[at])
		}
		if len(entries) == 0 {
			a.sayf("Nothing waits in the outbox.")
		}
		rows := newTable(a.out)
		for _, e := range entries {
			standing := either(e.Delivered.IsZero(), "waiting: "+cmp.Or(e.Trouble, "not tried yet"), "delivered on "+e.Delivered.Format("2 January"))
			fmt.Fprintf(rows, "%s\t%s\t%s\tto %s\t%s\n", e.ID.String()[:shortID], e.Name, folder.Size(e.Size), home.Redact(e.Hosts[0]), standing)
		}
		return errors.Join(rows.Flush(), unread)
	}
	return cmd
}

// cancelDelivery also tells the mesh, so that an older disk does not send the file.
func (a *app) cancelDelivery(ctx context.Context, box outbox.Outbox, e outbox.Entry) error {
	dir, err := a.open()
	if err != nil {
		return err
	} else if !e.Delivered.IsZero() {
		return a.sayDone(box.Remove(e.ID), "It had been delivered already, and cannot be taken back.")
	}
	// The notice comes first: once the file has gone, the command cannot be repeated.
	taken := a.beforeChange()
	untold := dir.Update(func(s *home.State) error {
		s.Withdrawn = append(s.Withdrawn, home.Withdrawal{Notice: outbox.Cancellation(dir.Secret(), e.ID)})
		return nil
	})
	if err := box.Remove(e.ID); err != nil {
		return err
	}
	if err := a.apply(ctx); err != nil {
		return err
	}
	a.sayf("No more of it is sent. The inbox has it only if an earlier try has got all of it through.")
	if untold != nil {
		return fmt.Errorf("an older copy of this directory would still send it: %w", untold)
	}
	return a.settle(ctx, taken)
}
