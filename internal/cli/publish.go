package cli

import (
	"context"
	"errors"
	"fmt"
	"net/url"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"lanternwick.org/wick/internal/access/control"
	"lanternwick.org/wick/internal/access/doctor"
	"lanternwick.org/wick/internal/member/act"
	"lanternwick.org/wick/internal/member/home"
	"lanternwick.org/wick/internal/member/naming"
)

const httpPort = 80

// programAddress needs the colon, since a bare number may be a mistyped folder.
var programAddress = regexp.MustCompile(`^unix:|^\s*(http://)?[^/\\]*:\d+/?\s*$`)

func publishCommand(a *app) *cobra.Command {
	var name string
	service := home.Service{Port: httpPort}
	cmd := &cobra.Command{
		Use:   "publish FOLDER",
		Short: "Put a folder, a file or a program on the mesh, and print its link",
		Long: "Put a folder, one file or a web server on the mesh as a site, and print its link. Hidden files\n" +
			"stay private, and those that name an author or a place wait until you run \"wick allow\".",
		Example: "wick publish ~/essays\nwick publish localhost:8080",
		Args:    arguments(1, 1),
	}
	cmd.Flags().StringVar(&name, "as", "", "the site's `NAME`, new or already yours")
	list := cmd.Flags().Bool("list", false, "let readers list and mirror all files, as a newly published folder does")
	noList := cmd.Flags().Bool("no-list", false, "give readers no list of the files")
	cmd.MarkFlagsMutuallyExclusive("list", "no-list")
	c := newClaiming(a, cmd)
	insistFlag(cmd, &service)
	cmd.RunE = func(_ *cobra.Command, args []string) (err error) {
		if !*list && !*noList {
			list = nil
		}
		switch isProgram := programAddress.MatchString(args[0]) && !locate(args[0]).named; {
		case isProgram && list != nil, !isProgram && service.Insist:
			return errors.New("--list and --no-list are for folders, and --insist is for programs")
		case isProgram:
			err = a.chooseTarget(cmd.Context(), name, &service, args[0])
		default:
			err = a.chooseFiles(&service, args[0], list)
		}
		if err == nil && name == "" {
			name, err = c.nameAfter(service)
		}
		if err != nil {
			return err
		}
		link := "http://%s/"
		if service.OneFile {
			link += strings.ReplaceAll(url.PathEscape(filepath.Base(service.Folder)), "%", "%%")
		}
		c.Publishes = &act.Publication{Service: service, ListSaid: list != nil}
		if err := c.run([]string{name}, link); err != nil {
			return err
		}
		if err := a.confirmReadable(cmd.Context(), service); err != nil {
			return err
		}
		a.tellOfVisit(cmd.Context(), service)
		// Pasted into an ordinary browser, the link fails, and shows the name to a DNS provider.
		a.sayf("Members paste it into \"wick browse -\", and never into their usual browser.")
		return nil
	}
	return cmd
}

// tellOfVisit says what would fail for the readers of a service that has just been published.
func (a *app) tellOfVisit(ctx context.Context, service home.Service) {
	state, err := a.state()
	if err != nil {
		return
	}
	for _, b := range state.Blocks {
		if slices.ContainsFunc(b.Services, func(s home.Service) bool { return s.SamePort(service) && s.Source() == service.Source() }) {
			for _, f := range doctor.Visit(ctx, a.network(), b) {
				a.sayf("%s\n%s", f.Problem, f.Remedy)
			}
		}
	}
}

// confirmReadable asks a running router, which as a system service sees less than this command does.
func (a *app) confirmReadable(ctx context.Context, service home.Service) error {
	if name := a.outOfReach(ctx, service); name != "" && service.Folder != "" {
		return fmt.Errorf("the router cannot read %s, so nobody can visit it. As a system service it sees only ~/Public of your home: "+
			"move it there, and run \"wick publish NEW-PATH --as %s\". If it lies there already, restart the service", service.Folder, naming.Quote(name))
	}
	return nil
}

// outOfReach names a block on which the router cannot use a service's folder, if there is one.
func (a *app) outOfReach(ctx context.Context, service home.Service) string {
	status, _ := a.status(ctx) // a router that starts later tells in its status
	for _, b := range status.Blocks {
		if slices.ContainsFunc(b.Services, func(s control.Service) bool {
			return s.Source == string([]rune(service.Source())) && s.OutOfReach() // as JSON spells a path that is not UTF-8
		}) {
			return b.Name
		}
	}
	return ""
}

func unpublishCommand(a *app) *cobra.Command {
	return &cobra.Command{
		Use:     "unpublish FOLDER",
		Short:   "Take a folder, a file or a program off the mesh",
		Long:    "Take a folder, a file or a program off the mesh, and end its visits. Its link stays yours.\nA site's name or link in place of FOLDER takes off all the files that it publishes.",
		Example: "wick unpublish ~/essays",
		Args:    arguments(1, 1),
		RunE: func(cmd *cobra.Command, args []string) error {
			path, err := filepath.Abs(args[0])
			if err != nil {
				return err
			}
			var name, outer string
			a.soundOut(path)
			again := "publish"
			if state, err := a.state(); err == nil {
				defer a.sayBinsLeft(state)
				if b := inboxMeant(state, path, args[0]); b != nil {
					a.collectBeforeClosing(cmd.Context(), b)
					again = "inbox"
				}
			}
			err = a.change(cmd.Context(), func(s *home.State) error {
				name, outer = unpublish(s, path, targetMeant(args[0]))
				if name != "" || outer != "" {
					return nil
				}
				b := blockMeant(s, args[0])
				if b == nil || !unpublishFiles(b) {
					return fmt.Errorf("%s is not published as a folder or file: \"wick site list\" shows what is, and \"wick unserve\" takes off a program", home.Redact(args[0]))
				}
				name = b.Name
				if len(b.Services) > 0 {
					a.sayf("%s still publishes: %s.", name, orElse(collect(b.Services, describe), ""))
				}
				return nil
			})
			if err == nil && name != "" {
				a.sayf("Unpublished. For the same link again, run \"wick %s FOLDER --as %s\".", again, naming.Quote(name))
				if state, _ := a.state(); again == "publish" && state != nil && slices.ContainsFunc(state.Block(name).Holders, func(h home.Holder) bool { return h.Joined() }) {
					a.sayf("Its second routers keep its files. To have them erased, run \"wick history erase %s / --unpublished\".", naming.Quote(name))
				}
			}
			if err == nil && outer != "" {
				return fmt.Errorf("%s is still inside %s, which is published: move it out, or unpublish that", path, outer)
			}
			return err
		},
	}
}

// unpublish removes the services of a path or a program's address. It returns a block that had one, and any published folder that holds the path.
func unpublish(state *home.State, path, target string) (name, outer string) {
	for i := range state.Blocks {
		b := &state.Blocks[i]
		for _, s := range b.AllServices() {
			if s.Target == "" && sameFolder(s.Source(), path) || s.Target != "" && s.Target == target {
				b.Unpublish(s)
				name = b.Name
			} else if locate(path).named && b.Standing == home.Held && slices.Contains(b.Services, s) && within(path, s.Folder) {
				outer = s.Folder
			}
		}
	}
	return name, outer
}

// blockMeant finds one of the member's blocks by its name or a link to it.
func blockMeant(state *home.State, typed string) *home.Block {
	if name, err := naming.Clean("site", typed); err == nil && state.Block(name) != nil {
		return state.Block(name)
	}
	host, _ := resolve(state, typed)
	link, _ := state.Resolve(host) // no block is at the zero address
	return state.BlockAt(link.Block)
}

func unpublishFiles(b *home.Block) (found bool) {
	for _, s := range b.AllServices() {
		if s.Target == "" {
			b.Unpublish(s)
			found = true
		}
	}
	return found
}

// nameAfter names a block for a folder. Another command may take that name first, so the claim chooses again under the lock.
func (c *claiming) nameAfter(service home.Service) (string, error) {
	_, _, owner, err := c.owner()
	if err != nil {
		return "", err
	}
	c.choose = func(locked home.Owner) string {
		name, taken := blockFor(locked, service)
		if taken != "" {
			c.sayf("You already have a site named %s, so this is %s, with a new link. To use the old link, add --as %[1]s.", taken, name)
		}
		return name
	}
	name, _ := blockFor(owner, service)
	return name, nil
}

// blockFor picks no block that exists unless that has this very folder now: whoever was given its link
// for something else would get this too. It also returns the folder's own name, if that is taken.
func blockFor(owner home.Owner, service home.Service) (name, taken string) {
	for _, b := range owner.State.Blocks {
		if b.Standing != home.GivenUp && slices.ContainsFunc(b.AllServices(), func(s home.Service) bool {
			return s.SamePort(service) && s.Source() == service.Source() && s.OneFile == service.OneFile
		}) {
			return b.Name, ""
		}
	}
	wanted := naming.After(service.Source())
	name = owner.UnusedName(wanted)
	if name != wanted {
		return name, wanted
	}
	return name, ""
}
