package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"lanternwick.org/wick/internal/access/control"
	"lanternwick.org/wick/internal/access/folder"
	"lanternwick.org/wick/internal/disk"
	"lanternwick.org/wick/internal/member/naming"
	"lanternwick.org/wick/internal/member/release"
	"lanternwick.org/wick/internal/member/store"
)

func releaseCommand(a *app) *cobra.Command {
	offer := &cobra.Command{
		Use:   "offer FOLDER",
		Short: "Let your friends fetch a release of wick from you",
		Long: "Let your friends fetch a release of wick from you, in place of any that you have offered.\n" +
			"FOLDER has its SHA256SUMS and some of its programs, which are copied. Print its checksum.",
		Example: "wick release offer dist",
		Args:    arguments(1, 1),
		RunE: func(_ *cobra.Command, args []string) error {
			dir, err := a.open()
			if err == nil {
				err = dir.CheckOwner()
			}
			if err != nil {
				return err
			}
			list, files, err := release.Offer(dir.Path(release.Offered), args[0])
			if err == nil {
				names := collect(files, func(f release.File) string { return f.Name })
				a.sayf("While your router runs, your friends can fetch %s. The release's checksum is:", strings.Join(names, ", "))
				a.printf("%x", list.Checksum())
			}
			return err
		},
	}
	withdraw := &cobra.Command{
		Use:     "withdraw",
		Short:   "Stop offering a release",
		Example: "wick release withdraw",
		Args:    arguments(0, 0),
		RunE: func(*cobra.Command, []string) error {
			dir, err := a.open()
			if err != nil {
				return err
			}
			return os.RemoveAll(dir.Path(release.Offered))
		},
	}
	parent := &cobra.Command{Use: "release", Short: "Pass a new release of wick between friends", Example: offer.Example}
	return group(parent, releaseFetchCommand(a), offer, withdraw)
}

func releaseFetchCommand(a *app) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "fetch FRIEND FOLDER",
		Short: "Fetch a newer wick from a friend, and check it",
		Long: "Fetch the release that a friend offers into a new FOLDER, even if your two releases cannot\n" +
			"otherwise talk. It must be newer than yours, and match --key or --sha256. Take that from\n" +
			"somebody whom you trust with this computer. Nothing is installed.",
		Example: "wick release fetch ada new-wick --sha256 CHECKSUM",
		Args:    arguments(2, 2),
	}
	key := cmd.Flags().String("key", "", "the public `KEY` with which the release must be signed")
	checksum := cmd.Flags().String("sha256", "", "the `CHECKSUM` of the release's SHA256SUMS")
	deb := cmd.Flags().Bool("deb", false, "fetch the Debian package in place of the bare program")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if (*key == "") == (*checksum == "") {
			return usageError(cmd, "give either --key or --sha256")
		}
		vouch, err := release.ByKey(*key)
		if *key == "" {
			vouch, err = release.ByChecksum(*checksum)
		}
		if err != nil {
			return err
		}
		ctx, stop := untilStopped(cmd)
		defer stop()
		return a.fetchRelease(ctx, args[0], args[1], vouch, *deb)
	}
	return cmd
}

func (a *app) fetchRelease(ctx context.Context, name, into string, vouch release.Voucher, deb bool) error {
	source, err := a.releaseOf(ctx, name)
	if err != nil {
		return err
	}
	// The folder is only tried here, so that a command which is killed leaves none in the way of the next.
	if err := os.Mkdir(into, 0o755); err != nil {
		return fmt.Errorf("the release needs a new folder: %w", err)
	} else if err := os.Remove(into); err != nil {
		return err
	}
	list, err := source.List(vouch)
	if err != nil {
		return err
	}
	file, err := list.Newer(ownSystem(deb), control.Release)
	if err != nil {
		return err
	}
	a.sayf("Fetching %s, at about 5 MB a minute...", file.Name)
	content, err := source.Content(file)
	if err != nil {
		return err
	}
	path, mode := filepath.Join(into, file.Name), os.FileMode(0o755)
	step := "put it in the place of your present program"
	if deb {
		mode, step = 0o644, "run \"sudo dpkg -i "+naming.Quote(path)+"\""
	}
	if err := os.Mkdir(into, 0o755); err != nil {
		return fmt.Errorf("the release needs a new folder: %w", err)
	}
	defer os.Remove(into) //nolint:errcheck // it goes only while it is empty
	listPath := filepath.Join(into, list.Name())
	if err := errors.Join(writeDurably(path, content, mode), writeDurably(listPath, list, 0o644), disk.SyncDir(filepath.Dir(into))); err != nil {
		_, _ = os.Remove(path), os.Remove(listPath) // half a program must not pass for a checked one
		return err
	}
	a.sayf("It has passed the check, and is not installed. To upgrade, %s, and restart the router.", step)
	a.printf("%s", path)
	return nil
}

// writeDurably leaves no empty program behind a power cut.
func writeDurably(path string, content []byte, mode os.FileMode) error {
	if err := store.WriteFile(path, content); err != nil {
		return err
	}
	_ = os.Chmod(path, mode) // a memory stick has no modes
	return nil
}

// releaseOf returns what a friend offers. It says now and then how much has come.
func (a *app) releaseOf(ctx context.Context, name string) (release.Source, error) {
	state, err := a.state()
	if err != nil {
		return nil, err
	}
	clean, _ := naming.Clean("friend", name)
	friend := state.Friend(clean)
	if friend == nil {
		return nil, noSuchFriend(state, name)
	}
	told := time.Now()
	return func(file release.Hash, offset uint32) ([]byte, error) {
		if time.Since(told) > 20*time.Second {
			told = time.Now()
			a.sayf("%s so far.", folder.Size(int64(offset)))
		}
		return a.router().ReadRelease(ctx, friend.Name, file, offset)
	}, nil
}

// ownSystem is how packaging/release ends the name of the file for this machine.
func ownSystem(deb bool) string {
	switch {
	case deb && runtime.GOARCH == "arm":
		return "armhf.deb"
	case deb:
		return runtime.GOARCH + ".deb"
	case runtime.GOOS == "windows":
		return "windows-" + runtime.GOARCH + ".exe"
	}
	return runtime.GOOS + "-" + runtime.GOARCH
}
