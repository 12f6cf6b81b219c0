// Command audit checks wick's promises from outside, with real clients and
// real routers that fail. It shares no code with wick. See docs/audit.md.
package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"lanternwick.org/wick/audit/check"
	"lanternwick.org/wick/audit/plan"
	"lanternwick.org/wick/audit/play"
	"lanternwick.org/wick/audit/record"
)

const firstPort = "9100"

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	var known string
	command := playCommand(&known)
	command.PersistentFlags().StringVar(&known, "known", "", "a folder like journal/bugs. Breaches that look like its open bugs are named, and do not fail the run")
	command.AddCommand(&cobra.Command{
		Use:   "check RECORD...",
		Short: "Judge the records of all machines of a run",
		Args:  cobra.MinimumNArgs(1),
		RunE:  func(_ *cobra.Command, paths []string) error { return judge(known, paths...) },
	})
	err := command.ExecuteContext(ctx)
	stop()
	if err != nil {
		os.Exit(1)
	}
}

func playCommand(known *string) *cobra.Command {
	var (
		name    string
		seed    uint64
		routers int
		length  time.Duration
		hosts   []string
		options = play.Options{Progress: os.Stderr}
	)
	command := &cobra.Command{
		Use:               "wick-audit",
		Short:             "Run real routers under load and faults, and check wick's promises",
		SilenceUsage:      true,
		CompletionOptions: cobra.CompletionOptions{DisableDefaultCmd: true},
		RunE: func(command *cobra.Command, _ []string) error {
			if seed == 0 && len(hosts) > 1 {
				return errors.New("give every machine the same --seed")
			} else if seed == 0 {
				seed = 1 + rand.Uint64N(1e9)
			}
			p, err := plan.New(name, seed, routers)
			if err == nil && length != 0 {
				err = p.Shorten(length)
			}
			if err != nil {
				return err
			}
			if strings.HasPrefix(name, "upgrade") && options.OldWick == "" {
				return fmt.Errorf("the plan %s needs --old-wick", name)
			}
			if err := complete(&options, hosts); err != nil {
				return err
			}
			fmt.Fprintf(os.Stderr, "seed %d; the record is %s\n", seed, options.RecordPath())
			if err := play.Run(command.Context(), p, options); err != nil || len(hosts) > 1 {
				return err
			}
			return judge(*known, options.RecordPath())
		},
	}
	flags := command.Flags()
	flags.StringVar(&name, "plan", "full", "full, short, uneven, rough, outside or outside-inboxes (load only: you cut the power, and run this again), or a scene: "+strings.Join(plan.Scenes(), ", "))
	flags.Uint64Var(&seed, "seed", 0, "of the graph and the faults (default: a new one)")
	flags.IntVar(&routers, "routers", 0, "in all (default: the plan's)")
	flags.DurationVar(&length, "length", 0, "a shorter time for the same faults, such as 90s (default: the plan's)")
	flags.StringSliceVar(&hosts, "hosts", nil, "all machines of the run, as HOST[:PORT],... Each uses 5,000 ports from there (default "+firstPort+")")
	flags.IntVar(&options.Index, "index", 0, "this machine's place in --hosts, from 0")
	flags.StringVar(&options.Out, "out", "", "folder for the record and the logs (default: a temporary one)")
	flags.StringVar(&options.Disks, "disks", "", "folder for the routers' directories (default: in --out)")
	flags.StringVar(&options.Wick, "wick", besideUs("wick"), "the router program")
	flags.StringVar(&options.OldWick, "old-wick", "", "an earlier release, which each router runs until the plan first restarts it")
	flags.StringVar(&options.LaterWick, "later-wick", "", "a later release, or what audit/build-later makes, which every other router runs")
	flags.StringVar(&options.SkewedWick, "skewed-wick", besideUs("wick-skewed"), "a build of it that obeys $CLOCK_OFFSET, for wrong clocks")
	return command
}

// besideUs returns a program's path, or nothing if it is not there.
func besideUs(name string) string {
	self, _ := os.Executable()
	path, _ := exec.LookPath(filepath.Join(filepath.Dir(self), name))
	return path
}

func complete(options *play.Options, hosts []string) (err error) {
	if options.Wick == "" {
		return errors.New("there is no wick beside this program: use audit/run, or --wick")
	}
	if hosts == nil {
		hosts = []string{ownLoopback()}
	}
	if options.Index < 0 || options.Index >= len(hosts) || len(hosts) > plan.MinRouters {
		return fmt.Errorf("--hosts takes up to %d machines, and --index counts them from 0", plan.MinRouters)
	}
	for _, host := range hosts {
		if _, _, err := net.SplitHostPort(host); err != nil {
			host = net.JoinHostPort(host, firstPort)
		}
		address, err := net.ResolveUDPAddr("udp4", host)
		if err != nil {
			return err
		}
		options.Hosts = append(options.Hosts, netip.AddrPortFrom(address.AddrPort().Addr().Unmap(), uint16(address.Port)))
	}
	if options.Out == "" {
		options.Out, err = os.MkdirTemp("", "wick-audit-")
	}
	if options.Disks == "" {
		options.Disks = filepath.Join(options.Out, "disks")
	}
	options.Strace, _ = exec.LookPath("strace")
	return err
}

// ownLoopback keeps runs on one machine off each other's ports.
func ownLoopback() string {
	pid := os.Getpid()
	return netip.AddrFrom4([4]byte{127, 128 + byte(pid>>16), byte(pid >> 8), byte(pid)}).String()
}

func judge(known string, paths ...string) error {
	r, err := record.Read(paths...)
	if err != nil {
		return err
	}
	report, err := check.Record(r)
	if err == nil && known != "" {
		err = report.Expect(known)
	}
	if err != nil {
		return err
	}
	report.Print(os.Stdout)
	return report.Err()
}
