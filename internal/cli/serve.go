package cli

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"net/netip"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"lanternwick.org/wick/internal/access/program"
	"lanternwick.org/wick/internal/access/visitors"
	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/member/act"
	"lanternwick.org/wick/internal/member/card"
	"lanternwick.org/wick/internal/member/home"
	"lanternwick.org/wick/internal/member/naming"
	"lanternwick.org/wick/internal/web/serve"
)

func serveCommand(a *app) *cobra.Command {
	var service home.Service
	cmd := &cobra.Command{
		Use:   "serve NAME PORT TARGET",
		Short: "Publish a program or a folder on a site's port",
		Long: "Publish TARGET on a port of your site NAME. TARGET is a program's HOST:PORT or Unix\n" +
			"socket, or a folder or file. wick hides where the program runs, but cannot hide what\n" +
			"the program itself tells.",
		Example:           "wick serve essays 80 127.0.0.1:8080\nwick serve essays 80 unix:/run/wiki.sock --at 2\nwick serve essays 8000 ./drafts",
		Args:              arguments(3, 3),
		ValidArgsFunction: a.complete(0, 0, blockNames),
	}
	readPort := portFlags(cmd)
	cmd.Flags().BoolVar(&service.HTTP, "http", false, "the program speaks HTTP, as one on port 80 always does")
	cmd.Flags().BoolVar(&service.Raw, "raw", false, "the program speaks no HTTP, so pass even what looks like it")
	cmd.Flags().StringVar((*string)(&service.TellReader), "tell-reader", "", "`HOW` to tell it whose link was used: header or proxy-protocol")
	cmd.Flags().TextVar(&service.From, "from", netip.Addr{}, "the loopback `ADDRESS` that visitors seem to come from")
	cmd.Flags().BoolVar(&service.ShowLink, "show-link", false, "let a web server see visitors' secret links")
	cmd.Flags().BoolVar(&service.AfterHandshake, "after-handshake", false, "never let two routers act on one request; slower")
	insistFlag(cmd, &service)
	cmd.RunE = func(_ *cobra.Command, args []string) error {
		ctx := cmd.Context()
		if err := readPort(&service, args[1]); err != nil {
			return err
		}
		if err := a.chooseTarget(ctx, args[0], &service, args[2]); err != nil {
			return err
		}
		var done string
		mesh := a.news(ctx)
		err := a.changeNamed(ctx, args[0], func(s *home.State, b *home.Block) error {
			// This may repeat a command that has replaced the port. Only a running router can tell whether that is saved.
			a.takesBack = mesh.Has != nil && slices.ContainsFunc(b.Services, service.SamePort)
			if service.TellReader == home.ByHeader {
				service.ReaderField = readerField(b, service)
			}
			notes, err := act.Publication{Service: service}.On(s, b, mesh)
			if err != nil {
				return err
			}
			for _, note := range notes {
				a.sayf("%s", note)
			}
			done = claim.HostLabel(service.Host) + b.Host() + ":" + describeHere(service)
			if service.ReaderField != "" {
				done += "\nThe header " + service.ReaderField + " names each reader.\nKeep that name from visitors, and have the program refuse a request without it."
			}
			if b.Standing != home.Held {
				done += fmt.Sprintf("\nBut this router does not serve %s until you run \"wick rekey %s\".", b.Name, naming.Quote(b.Name))
			}
			return nil
		})
		if err == nil && service.Folder != "" {
			err = a.confirmReadable(ctx, service)
		}
		if err == nil {
			a.sayf("%s", done)
		}
		return err
	}
	return cmd
}

// readerField keeps the name that a port's program has been given, and otherwise makes one.
func readerField(b *home.Block, service home.Service) string {
	for _, was := range slices.Concat(b.Services, b.Paused) {
		if was.SamePort(service) && was.ReaderField != "" {
			return was.ReaderField
		}
	}
	return serve.NewReaderField()
}

// portFlags adds the flags that choose one of a block's ports, and returns what reads them along with PORT.
func portFlags(cmd *cobra.Command) func(*home.Service, string) error {
	udp := udpFlag(cmd)
	at := cmd.Flags().String("at", "1", "the site's address `N`, 0 to 255, reached as N.LINK")
	forExperts(cmd, "at")
	return func(s *home.Service, port string) error {
		address, err := strconv.ParseUint(strings.TrimSpace(*at), 10, 8)
		if err != nil {
			return errors.New("--at is a number from 0 to 255")
		}
		s.Host = claim.HostNumber(byte(address))
		s.Port, s.UDP, err = parseProtocolPort(port, *udp)
		return err
	}
}

func describe(s home.Service) string {
	return describeHere(s) + either(s.Host != 0, fmt.Sprintf(" (at address %d)", claim.HostNumber(s.Host)), "")
}

// describeHere leaves out which of the block's addresses has the service.
func describeHere(s home.Service) string {
	text := fmt.Sprintf("%d%s -> %s", s.Port, either(s.UDP, "/udp", ""), s.Source()) + either(s.IsInbox(), " (inbox)", "")
	if s.From.IsValid() {
		text += " --from " + s.From.String()
	}
	text += either(s.HTTP, " --http", "") + either(s.Raw, " --raw", "") + either(s.TellReader != "", " --tell-reader "+string(s.TellReader), "")
	return text + either(s.ShowLink, " --show-link", "") + either(s.Insist, " --insist"+either(s.InsistOn != "", "="+s.InsistOn, ""), "") +
		either(s.AfterHandshake, " --after-handshake", "")
}

func (a *app) chooseTarget(ctx context.Context, block string, service *home.Service, typed string) (err error) {
	service.HTTP = service.HTTP || strings.HasPrefix(strings.TrimSpace(typed), "http://") && service.Port != claim.WebPort
	switch {
	case service.ContradictsItself():
		return errors.New("--http and --raw need TCP, and --raw goes with none of port 80, http://, --http and --tell-reader header")
	case !service.TellReader.Known() || service.UDP && service.TellReader != "":
		return fmt.Errorf("--tell-reader is %s or %s, and needs TCP", home.ByHeader, home.ByProxyProtocol)
	case service.From.IsValid() && !service.From.IsLoopback():
		return errors.New("--from is a loopback address, such as 127.0.0.1: a program might show any other to visitors")
	}
	path, socket := strings.CutPrefix(typed, home.SocketPrefix)
	if service.Target, err = cleanTarget(typed); err == nil && !socket {
		return a.vet(ctx, block, service)
	}
	there := locate(path)
	missing := there.err
	switch socket = socket || missing == nil && there.info.Mode().Type() == fs.ModeSocket; {
	case service.UDP:
		return errors.New("a UDP service's TARGET is HOST:PORT")
	case socket:
		if path, err = filepath.Abs(path); err != nil {
			return err
		}
		service.Target = home.SocketPrefix + path
		return a.vet(ctx, block, service)
	case missing != nil:
		return fmt.Errorf("TARGET is neither a folder nor an address: %w", err)
	case service.TellReader != "" || service.From.IsValid() || service.ShowLink || service.Insist || service.AfterHandshake || service.HTTP || service.Raw:
		return errors.New("--http, --raw, --tell-reader, --from, --after-handshake, --show-link and --insist are for programs, not for folders")
	}
	return a.chooseFiles(service, path, nil)
}

// cleanTarget reads a program's port or address.
func cleanTarget(typed string) (string, error) {
	address := strings.TrimPrefix(strings.TrimSpace(typed), "http://")
	if port, err := parsePort(strings.TrimPrefix(address, ":")); err == nil {
		address = net.JoinHostPort("localhost", strconv.Itoa(int(port)))
	}
	return card.CleanAddress(strings.TrimSuffix(address, "/"))
}

// targetMeant returns the Target of the program that a text names, if it does.
func targetMeant(typed string) string {
	if address, err := cleanTarget(typed); err == nil && programAddress.MatchString(typed) {
		return address
	}
	return typed
}

// examine refuses a program that would give the machine away, and tells what else it finds.
func (a *app) examine(ctx context.Context, block string, service home.Service) error {
	if err := a.refuseRoutersOwn(service); err != nil {
		return err
	}
	if program.MayLackMarkedEnds(service) {
		return checkError{home.UnmarkedEnds, errors.New("on a Unix socket, an upload that is cut off ends just like a whole one"),
			"Have the program listen on 127.0.0.1, or add --http for a web server. If its protocol marks its own ends"}
	}
	p := program.New(service)
	p.Network = a.network()
	if state, err := a.state(); err != nil {
		return err
	} else if name, _ := naming.Clean("site", block); state.Block(name) != nil { // a wrong name fails the change
		p.ServesAt(state.Block(name).Link())
	}
	found, err := p.Examine(ctx)
	if errors.Is(err, program.ErrTwoPrograms) {
		return err
	}
	if errors.Is(err, program.ErrPassesForLocal) {
		return checkError{home.LocalVisitors, err, either(p.NeedsRoot(), "Run \"sudo wick visitors\", now and after each boot, and repeat this command.\nOr if", "If") +
			" the program trusts local users no more than strangers"}
	} else if err != nil {
		check, remedy := home.PrivatePages, "Turn that page off (for Apache: a2dismod status), or close it to localhost too"
		switch {
		case errors.Is(err, program.ErrMachinesSSH):
			check, remedy = home.MachinesSSH, "Run a second sshd on 127.0.0.1 with a host key of its own"
		case errors.Is(err, program.ErrMailServer):
			check, remedy = home.MailServer, "Make it relay nothing for 127.0.0.0/8"
		case errors.Is(err, program.ErrWebUnderTLS):
			check, remedy = home.WebUnderTLS, "Publish a port on which it speaks plain HTTP: the mesh encrypts every visit"
		case errors.Is(err, program.ErrEverywhere):
			check, remedy = home.OtherAddresses, "Have it listen on 127.0.0.1 only"
		}
		return checkError{check, err, remedy + ". If it gives nothing away"}
	}
	if found.Absent {
		a.sayf("Nothing listens on %s yet.", service.Target)
	}
	if program.NeedsMarkedEnds(service) {
		a.sayf("Only HTTP, TLS and ssh are passed to a Unix socket, since it cannot show that an upload was cut off.")
	}
	if found.From.IsLoopback() {
		a.sayf("Visitors come from %s, so they get whatever the program grants to this machine.", found.From)
	} else if found.From.IsValid() && !visitors.Named(found.From) {
		a.sayf("If the program looks up its visitors' names, that tells your provider of each visit. \"sudo wick visitors\" prevents it.")
	}
	return nil
}

// refuseRoutersOwn keeps visitors from the control socket, and from reading the mesh as this member.
func (a *app) refuseRoutersOwn(service home.Service) error {
	dir, err := a.open()
	if err != nil {
		return err
	}
	config, _ := dir.Config() // a typo in the settings fails no other change
	if path, socket := service.Socket(); socket && within(path, dir.Path("")) {
		return fmt.Errorf("%s %w", service.Target, program.ErrRoutersOwn)
	}
	state, err := a.state()
	if err != nil {
		return err
	}
	return program.CheckNotRouters(service, config, state.Forwards...)
}

func unserveCommand(a *app) *cobra.Command {
	cmd := &cobra.Command{
		Use:               "unserve NAME PORT",
		Short:             "Stop publishing a port, and end its visits",
		Example:           "wick unserve essays 80",
		Args:              arguments(2, 2),
		ValidArgsFunction: a.complete(0, 0, blockNames),
	}
	readPort := portFlags(cmd)
	cmd.RunE = func(_ *cobra.Command, args []string) error {
		var port home.Service
		if err := readPort(&port, args[1]); err != nil {
			return err
		}
		if state, err := a.state(); err == nil && blockMeant(state, args[0]) != nil {
			b := blockMeant(state, args[0])
			if s, ok := b.Inbox(); ok && s.SamePort(port) {
				a.collectBeforeClosing(cmd.Context(), b)
			}
		}
		return a.changeBlock(cmd.Context(), args[0], func(b *home.Block) error {
			if !b.Unpublish(port) {
				return fmt.Errorf("%s does not publish port %s; it publishes: %s", b.Name, args[1], orElse(collect(b.Services, describe), "nothing"))
			}
			return nil
		})
	}
	return cmd
}
