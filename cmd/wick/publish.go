package main

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"lanternwick.org/wick/internal/member/home"
)

const httpPort = 80

func publishCommand(a *app) *cobra.Command {
	var name string
	cmd := &cobra.Command{
		Use:   "publish FOLDER",
		Short: "Put a folder on the mesh, and print its link",
		Long: "Put a folder on the mesh as a web site, and print its link. This claims a block named\n" +
			"after the folder, and serves the folder on its port 80. Hidden files stay private.",
		Example: "wick publish ~/essays",
		Args:    arguments(1, 1),
		ValidArgsFunction: func(*cobra.Command, []string, string) ([]string, cobra.ShellCompDirective) {
			return nil, cobra.ShellCompDirectiveFilterDirs
		},
	}
	cmd.Flags().StringVar(&name, "as", "", "the block's `NAME`, new or already yours")
	c := newClaiming(a, cmd)
	cmd.RunE = func(_ *cobra.Command, args []string) error {
		folder, err := a.checkFolder(args[0])
		if err != nil {
			return err
		}
		service := home.Service{Port: httpPort, Folder: folder}
		if name == "" {
			if name, err = a.nameAfter(service); err != nil {
				return err
			}
		}
		c.adjust = func(b *home.Block) { b.Publish(service) }
		if err := c.run([]string{name}, "http://%s/"); err != nil {
			return err
		}
		// Pasted into an ordinary browser, the link fails, and shows the name to a DNS provider.
		a.sayf("Members open it through their own router's proxy: \"wick status\" shows them how.")
		return nil
	}
	return cmd
}

func unpublishCommand(a *app) *cobra.Command {
	return &cobra.Command{
		Use:     "unpublish FOLDER",
		Short:   "Take a folder off the mesh",
		Long:    "Take a folder off the mesh. Its block, and so its link, stays yours.",
		Example: "wick unpublish ~/essays",
		Args:    arguments(1, 1),
		RunE: func(cmd *cobra.Command, args []string) error {
			folder, err := filepath.Abs(args[0])
			if err != nil {
				return err
			}
			var names []string
			err = a.change(cmd.Context(), func(s *home.State) error {
				for i := range s.Blocks {
					b := &s.Blocks[i]
					before := len(b.Services)
					b.Services = slices.DeleteFunc(b.Services, func(s home.Service) bool { return sameFolder(s.Folder, folder) })
					if len(b.Services) < before {
						names = append(names, b.Name)
					}
				}
				if len(names) == 0 {
					return fmt.Errorf("%s is not published: \"wick block list\" shows what is", folder)
				}
				return nil
			})
			if err == nil {
				a.sayf("Unpublished. For the same link again, run \"wick publish FOLDER --as %s\".", names[0])
			}
			return err
		},
	}
}

func sameFolder(a, b string) bool { return a == b || within(a, b) && within(b, a) }

// nameAfter names a block for a folder. It never picks a block that publishes
// something else, since readers would learn that the two belong together.
func (a *app) nameAfter(service home.Service) (string, error) {
	state, err := a.state()
	if err != nil {
		return "", err
	}
	for _, b := range state.Blocks {
		if slices.Contains(b.Services, service) {
			return b.Name, nil
		}
	}
	name, err := home.CleanName("block", strings.Join(strings.Fields(filepath.Base(service.Folder)), "-"))
	if err != nil {
		return "", fmt.Errorf("%w; name the block with --as NAME", err)
	}
	if b := state.Block(name); b != nil && len(b.Services) > 0 {
		return "", fmt.Errorf("your block %q already publishes something else: use --as with a new name, or --as %s to replace that", name, name)
	}
	return name, nil
}

// checkFolder returns a folder's absolute path, unless publishing it would give away the router's keys.
func (a *app) checkFolder(typed string) (string, error) {
	dir, err := a.open()
	if err != nil {
		return "", err
	}
	folder, err := filepath.Abs(typed)
	if err != nil {
		return "", err
	}
	if info, err := os.Stat(folder); err != nil {
		return "", fmt.Errorf("cannot publish that folder: %w", err)
	} else if !info.IsDir() {
		return "", fmt.Errorf("%s is a file: publish the folder that holds it", typed)
	}
	if within(dir.Path(""), folder) {
		return "", fmt.Errorf("%s holds the router's directory, with its keys: publish a folder that has only what readers should see", folder)
	}
	return folder, nil
}

// within reports whether path is folder or lies inside it, whatever links lead there.
func within(path, folder string) bool {
	outer, err := os.Stat(folder)
	if err != nil {
		return false
	}
	if resolved, err := filepath.EvalSymlinks(path); err == nil {
		path = resolved
	}
	for path, _ = filepath.Abs(path); ; path = filepath.Dir(path) {
		if info, err := os.Stat(path); err == nil && os.SameFile(info, outer) {
			return true
		} else if path == filepath.Dir(path) {
			return false
		}
	}
}
