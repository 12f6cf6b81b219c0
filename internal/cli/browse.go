package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"os/signal"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"

	"github.com/spf13/cobra"

	"lanternwick.org/wick/internal/access/browser"
	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/member/home"
)

// browsing is what a member asks of "wick browse".
type browsing struct {
	choice, proxy string
	link          string // as pasted
	secure        bool
	args          []string
}

func browseCommand(a *app) *cobra.Command {
	var b browsing
	cmd := &cobra.Command{
		Use:   "browse [LINK]",
		Short: "Start a browser that can reach only the mesh",
		Long: "Start Chromium or Firefox with a profile of its own, which reaches only the mesh and does\n" +
			"not tell sites who you are. Without LINK it opens your home page.\nArguments after -- go to the browser.",
		Example:           "wick browse -\nwick browse --browser firefox library",
		ValidArgsFunction: a.complete(0, 0, nicknames),
	}
	browserFlag(cmd, &b.choice)
	cmd.Flags().StringVar(&b.proxy, "proxy", "", "read through the router whose proxy is at `HOST:PORT`")
	cmd.Flags().BoolVar(&b.secure, "secure", false, "count a public site as secure, which other sites can detect")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if dash := cmd.ArgsLenAtDash(); dash >= 0 {
			args, b.args = args[:dash], args[dash:]
		}
		b.link = strings.Join(args, " ") // a link that mail has folded may come in pieces
		ctx, stop := untilHungUp(cmd)
		defer stop()
		return a.browse(ctx, b)
	}
	return cmd
}

// untilHungUp is untilStopped for a command that starts a browser. A closed terminal must not leave the profile behind.
func untilHungUp(cmd *cobra.Command) (context.Context, context.CancelFunc) {
	ctx, stop := untilStopped(cmd)
	ctx, stopHangUps := signal.NotifyContext(ctx, syscall.SIGHUP)
	return ctx, func() {
		stopHangUps()
		stop()
	}
}

func browserFlag(cmd *cobra.Command, choice *string) {
	cmd.Flags().StringVar(choice, "browser", os.Getenv("WICK_BROWSER"), "chromium, firefox, edge, or the `PATH` of one (default $WICK_BROWSER)")
}

func (a *app) browse(ctx context.Context, b browsing) error {
	session := browser.Session{
		Profiles: filepath.Join(a.path, "browser"), Args: b.args, Stdin: a.in, Stdout: a.out, Stderr: a.progress,
	}
	state, err := a.state()
	if err != nil && b.proxy != "" { // a laptop that reads through another machine needs no router
		var config string
		config, err = os.UserConfigDir()
		state, session.Profiles = &home.State{}, filepath.Join(config, "wick-browser")
	}
	if err != nil {
		return err
	}
	if dir, err := a.open(); err == nil && b.proxy == "" {
		session.Home = a.homePage(dir)
	}
	if b.link != "" {
		found, err := findDestination(state, b.link)
		if err != nil {
			return err
		}
		link, _ := claim.ParseLink(found.host) // findDestination has checked it
		session.Link, session.Secure = pageAddress(found, b.link), b.secure || !link.Bare()
		if !session.Secure {
			a.sayf("A public site does not count as secure, since other sites could detect that. If it then fails, start again with --secure.")
		}
	}
	if session.Proxy, err = a.proxyAddress(ctx, b.proxy); err != nil {
		return err
	}
	program, err := browser.Find(b.choice)
	if err != nil {
		return err
	}
	if b.secure && session.Secure && !program.CanSecure(session.Link) {
		return errors.New("with --secure, Chromium would show this secret link to every user of this computer: use --browser firefox")
	}
	if len(b.args) > 0 || !a.attended() {
		return program.Run(ctx, session)
	}
	// A browser's many harmless complaints would push the check words of "wick join" off the screen.
	var complaints tail
	session.Stderr = &complaints
	a.sayf("Opening the browser. Leave this terminal open while you read.")
	if err = program.Run(ctx, session); err != nil {
		fmt.Fprintf(a.progress, "%s", complaints)
	}
	return err
}

// A tail keeps the end of what is written to it.
type tail []byte

func (t *tail) Write(p []byte) (int, error) {
	const most = 2 << 10
	*t = append(*t, p...)
	*t = (*t)[max(0, len(*t)-most):]
	return len(p), nil
}

// afterHost matches a link's path, query and fragment.
var afterHost = regexp.MustCompile(`(?i)(?:\.wick\.?|\])(?::\d+)?([/?#][^\s<>"]*)`)

// pageAddress puts the rest of a pasted link after its full host name.
func pageAddress(found destination, pasted string) string {
	path := "/"
	if match := afterHost.FindStringSubmatch(pasted); match != nil {
		path = match[1]
		if strings.ContainsAny(strings.TrimSpace(pasted), " \n") || strings.HasPrefix(pasted, "(") {
			path = strings.TrimRight(path, ".,;:!)]") // the end of a sentence
		}
	}
	switch found.port {
	case "", "80":
		return "http://" + found.host + path
	case "443":
		return "https://" + found.host + path
	}
	return "http://" + net.JoinHostPort(found.host, found.port) + path
}

// proxyAddress looks a name up here, because the browser may look up none.
func (a *app) proxyAddress(ctx context.Context, given string) (netip.AddrPort, error) {
	if given == "" {
		status, err := a.status(ctx)
		given = status.Proxy
		if given == "" {
			return netip.AddrPort{}, cmp.Or(err, errors.New(`the router has no proxy: run "wick set proxy 7466"`))
		}
	}
	address, err := net.ResolveTCPAddr("tcp", given)
	if err != nil {
		return netip.AddrPort{}, fmt.Errorf("--proxy takes HOST:PORT, such as 192.168.1.20:7466: %w", err)
	}
	if address.IP == nil || address.IP.IsUnspecified() {
		address.IP = net.IPv4(127, 0, 0, 1)
	}
	return netip.AddrPortFrom(address.AddrPort().Addr().Unmap(), address.AddrPort().Port()), nil
}
