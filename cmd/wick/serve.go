package main

import (
	"context"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"lanternwick.org/wick/internal/card"
	"lanternwick.org/wick/internal/home"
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
		return c.run([]string{name}, "http://%s/")
	}
	return cmd
}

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

func serveCommand(a *app) *cobra.Command {
	var udp *bool
	cmd := &cobra.Command{
		Use:   "serve NAME PORT TARGET",
		Short: "Publish a program or a folder on a block's port",
		Long: "Publish TARGET on a port of your block NAME. TARGET is a program's HOST:PORT, or a folder.\n" +
			"wick hides where the program runs, but cannot hide what the program itself tells.",
		Example:           "wick serve essays 80 127.0.0.1:8080\nwick serve essays 22 22\nwick serve essays 8000 ./drafts",
		Args:              arguments(3, 3),
		ValidArgsFunction: a.complete(0, 0, blockNames),
		RunE: func(cmd *cobra.Command, args []string) error {
			service, err := a.parseService(args[1], args[2], *udp)
			if err != nil {
				return err
			}
			var done string
			err = a.changeBlock(cmd.Context(), args[0], func(b *home.Block) error {
				b.Publish(service)
				if done = b.Address.Host() + ":" + describe(service); b.Standing != home.Held {
					done += fmt.Sprintf("\nBut this router does not serve %s until you run \"wick rekey %[1]s\".", b.Name)
				}
				return nil
			})
			if err == nil {
				a.sayf("%s", done)
			}
			return err
		},
	}
	udp = udpFlag(cmd)
	return cmd
}

func describe(s home.Service) string {
	if s.UDP {
		return fmt.Sprintf("%d/udp -> %s", s.Port, s.Target)
	}
	return fmt.Sprintf("%d -> %s", s.Port, s.Target+s.Folder)
}

func (a *app) parseService(port, target string, udp bool) (service home.Service, err error) {
	if service.Port, service.UDP, err = parseProtocolPort(port, udp); err != nil {
		return service, err
	}
	address := strings.TrimSuffix(strings.TrimPrefix(strings.TrimSpace(target), "http://"), "/")
	if port, err := parsePort(strings.TrimPrefix(address, ":")); err == nil && !strings.HasSuffix(target, "/") {
		address = net.JoinHostPort("127.0.0.1", strconv.Itoa(int(port)))
	}
	if service.Target, err = card.CleanAddress(address); err == nil || service.UDP {
		return service, err
	}
	if _, missing := os.Stat(target); missing != nil {
		return service, fmt.Errorf("TARGET is neither a folder nor an address: %w", err)
	}
	service.Folder, err = a.checkFolder(target)
	return service, err
}

func parsePort(typed string) (uint16, error) {
	port, err := strconv.ParseUint(strings.TrimSpace(typed), 10, 16)
	if err != nil || port == 0 {
		return 0, fmt.Errorf("%q is not a port: use a number from 1 to 65535", typed)
	}
	return uint16(port), nil
}

func udpFlag(cmd *cobra.Command) *bool { return cmd.Flags().Bool("udp", false, "UDP instead of TCP") }

// cutProtocol reads the end of 53/udp, the form in which wick prints ports.
func cutProtocol(typed string) (rest string, udp bool) {
	return strings.CutSuffix(strings.TrimSuffix(strings.ToLower(strings.TrimSpace(typed)), "/tcp"), "/udp")
}

func parseProtocolPort(typed string, udp bool) (uint16, bool, error) {
	number, marked := cutProtocol(typed)
	port, err := parsePort(number)
	return port, udp || marked, err
}

func (a *app) changeBlock(ctx context.Context, typed string, change func(*home.Block) error) error {
	name, err := home.CleanName("block", typed)
	if err != nil {
		return err
	}
	return a.change(ctx, func(s *home.State) error {
		if b := s.Block(name); b != nil {
			return change(b)
		}
		return home.NoSuchBlock(name)
	})
}

func unserveCommand(a *app) *cobra.Command {
	var udp *bool
	cmd := &cobra.Command{
		Use:               "unserve NAME PORT",
		Short:             "Stop publishing a port",
		Example:           "wick unserve essays 80",
		Args:              arguments(2, 2),
		ValidArgsFunction: a.complete(0, 0, blockNames),
		RunE: func(cmd *cobra.Command, args []string) error {
			port, udp, err := parseProtocolPort(args[1], *udp)
			if err != nil {
				return err
			}
			return a.changeBlock(cmd.Context(), args[0], func(b *home.Block) error {
				if !b.Unpublish(port, udp) {
					return fmt.Errorf("%s does not publish port %s; it publishes: %s", b.Name, args[1], orElse(collect(b.Services, describe), "nothing"))
				}
				return nil
			})
		},
	}
	udp = udpFlag(cmd)
	return cmd
}
