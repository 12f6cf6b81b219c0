package main

import (
	"fmt"
	"net"
	"os"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"lanternwick.org/wick/internal/member/card"
	"lanternwick.org/wick/internal/member/home"
)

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
				if done = b.Host() + ":" + describe(service); b.Standing != home.Held {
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
