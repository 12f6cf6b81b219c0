package play

import (
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"lanternwick.org/wick/audit/plan"
	"lanternwick.org/wick/audit/record"
)

// This file plays a folder's owner, followers, readers and mirrors.

const (
	editRate  = 0.5 // a second, in each folder
	browseGap = 150 * time.Millisecond
	mirrorGap = 2 * time.Second
)

type folderFile struct {
	name string
	size int
}

// folderFiles are those of each folder. The last two change only if the plan says so.
var folderFiles = []folderFile{
	{"a.txt", pageSize}, {"b.txt", 500}, {"note.md", 3000}, {"large.txt", 3 << 20}, {"still.txt", pageSize}, {"still-large.txt", 2 << 20},
}

const changingFiles = 4

func (r *router) folder(kind string) string {
	return filepath.Join(r.Out, routerName(r.id)+"-"+kind)
}

func (m *machine) folderAddress(block int, link record.Link) string {
	return "http://" + net.JoinHostPort(m.links[block][link], folderPort) + "/"
}

// setUpFolders publishes the router's folder, and joins those that it is invited to.
func (r *router) setUpFolders(ctx context.Context) error {
	if err := r.publishFolder(ctx); err != nil {
		return err
	}
	for block, followers := range r.plan.Followers {
		if !slices.Contains(followers, r.id) {
			continue
		}
		if err := errors.Join(r.makeDisk(), r.follow(ctx, block, "invitation-", r.holding("copy"))); err != nil {
			return err
		}
		r.record.Add(record.Entry{Following: &record.Following{At: r.clock.now(), Router: r.id, Host: r.hosts[block]}})
	}
	return nil
}

// follow takes up the invitation that a first holder posts under a title.
func (r *router) follow(ctx context.Context, first int, title, folder string) error {
	waiting, cancel := context.WithTimeout(ctx, setUpLimit)
	defer cancel()
	invitation, err := r.notices.await(waiting, r.machineOf(first), title+routerName(r.id))
	if err == nil {
		_, err = r.wick(ctx, "holder", "join", string(invitation), folder, "--as", "new-copy")
	}
	if err == nil {
		_, err = r.wick(ctx, "claim", "new-copy")
	}
	return err
}

// watchCopies looks at a disk where it is always mounted.
func (r *router) watchCopies(ctx context.Context) (err error) {
	folder := r.folder("copy")
	if r.plan.OwnDisks {
		folder = filepath.Join(r.hiddenDisk(), "copy")
	}
	for block, followers := range r.plan.Followers {
		if slices.Contains(followers, r.id) {
			err = errors.Join(err, r.watchCopy(ctx, folder, r.hosts[block]))
		}
	}
	return err
}

func (r *router) publishFolder(ctx context.Context) error {
	if r.plan.Followers[r.id] == nil {
		return nil
	}
	if err := r.makeDisk(); err != nil {
		return err
	}
	err := os.MkdirAll(r.holding("site"), 0o700)
	for _, file := range folderFiles {
		err = errors.Join(err, r.edit(record.Edit{File: file.name, Size: file.size}))
	}
	return errors.Join(err, r.serveFolder(ctx, "invitation-"))
}

func (r *router) serveFolder(ctx context.Context, title string) error {
	_, err := r.wick(ctx, "serve", blockName(r.id), folderPort, r.holding("site"))
	return errors.Join(err, r.inviteFollowers(ctx, blockName(r.id), title, r.plan.Followers[r.id]))
}

// inviteFollowers posts an invitation for each under a title.
func (r *router) inviteFollowers(ctx context.Context, name, title string, followers []int) (err error) {
	for _, follower := range followers {
		invitation, inviteErr := r.wick(ctx, "holder", "invite", name, routerName(follower))
		err = errors.Join(err, inviteErr, r.notices.post(title+routerName(follower), []byte(invitation)))
	}
	return err
}

// editAny keeps a file's size, so that only its bytes tell two versions apart.
func (r *router) editAny() {
	file := folderFiles[rand.N(changingFiles)]
	e := record.Edit{File: file.name, Size: file.size, Gone: rand.N(8) == 0, Named: strings.HasSuffix(file.name, ".md") && rand.N(2) == 0}
	if err := r.edit(e); err != nil {
		r.note(record.Crash, 0, "the audit cannot edit its folder: "+err.Error())
	}
}

func (r *router) edit(e record.Edit) (err error) {
	r.editing.Lock()
	defer r.editing.Unlock()
	if r.unmounted || r.resting && e.File != folderFiles[changingFiles].name {
		return nil
	}
	r.edits++
	e.Router, e.Host, e.Number = r.id, r.hosts[r.id], r.edits
	content, _ := io.ReadAll(e.Content()) // from memory
	draft, path := r.folder("draft"), filepath.Join(r.holding("site"), e.File)
	if r.plan.OwnDisks { // a file cannot be renamed to another disk, and wick serves no hidden one
		draft = filepath.Join(r.holding("site"), ".draft")
	}
	if err := os.WriteFile(draft, content, 0o600); err != nil {
		return err
	}
	if e.Begin = r.clock.now(); e.Gone {
		err = os.RemoveAll(path)
	} else {
		err = os.Rename(draft, path)
	}
	e.End = r.clock.now()
	r.record.Add(record.Entry{Edit: &e})
	return err
}

func (r *router) retire(ctx context.Context, follower int) error {
	begin := r.clock.now()
	if _, err := r.wick(ctx, "holder", "remove", blockName(r.id), routerName(follower)); err != nil {
		return err
	}
	r.record.Add(record.Entry{Following: &record.Following{At: r.clock.now(), Router: follower, Host: r.hosts[r.id], Retired: true}})
	return r.noteHolding(blockName(r.id), record.Holding{Begin: begin, Saved: true, Rekey: true})
}

// browse may keep its connections alive. The client then asks again if one turns out to be closed, as browsers do.
func (r *router) browse(ctx context.Context, block int, how plan.Action) {
	client := newWebClient(&url.URL{Scheme: "http", Host: r.proxy()})
	gap := browseGap
	if how == plan.Skim { // the proxy makes a visit for each name that it is given
		gap *= 4
		client.Transport.(*http.Transport).Proxy = func(*http.Request) (*url.URL, error) {
			return &url.URL{Scheme: "http", Host: r.proxy(), User: url.UserPassword(strconv.Itoa(rand.Int()), "any")}, nil
		}
	}
	if how == plan.Linger {
		client.Transport = &http.Transport{Proxy: http.ProxyURL(&url.URL{Scheme: "socks5h", Host: r.proxy()}), DisableCompression: true}
	}
	context.AfterFunc(ctx, client.CloseIdleConnections)
	r.clients.Go(func() {
		for r.running(ctx, gap) {
			file := folderFiles[rand.N(len(folderFiles))]
			if file.size <= pageSize || rand.N(3) == 0 {
				link := []record.Link{record.Main, record.Kept, record.Revoked}[rand.N(3)]
				r.clients.Go(func() { r.readFile(ctx, client, block, link, file.name) })
			}
		}
		revokes := func(s plan.Step) bool { return s.Do == plan.Revoke && s.Router == block }
		if slices.ContainsFunc(r.plan.Steps, revokes) && r.afterSteps(ctx, toldTime) {
			r.readFile(ctx, client, block, record.Revoked, folderFiles[changingFiles].name)
		}
	})
}

func (r *router) readFile(ctx context.Context, client *http.Client, block int, link record.Link, file string) {
	g := record.Reading{Begin: r.clock.now(), Reader: r.id, Host: r.hosts[block], File: file, Link: link}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	patience := time.AfterFunc(r.giveUpAt(g.Begin)-g.Begin, cancel)
	defer patience.Stop()
	response, err := get(ctx, client, r.folderAddress(block, link)+file)
	if err != nil {
		g.Error = errors.Unwrap(err).Error() // without the link
	} else {
		defer response.Body.Close()
		switch response.StatusCode {
		case http.StatusOK:
			g.Answered = r.clock.now()
			g.Body = record.Consume(r.awaited(response.Body, g.Begin, patience))
		case http.StatusNotFound:
			g.Answered, g.Missing = r.clock.now(), true
		default:
			g.Error = response.Status
		}
	}
	g.End = r.clock.now()
	r.record.Add(record.Entry{Reading: &g})
}

// keepMirroring runs the command again and again, and once more after the last fault. It is killed whenever the router is.
func (r *router) keepMirroring(ctx context.Context, block int) {
	r.clients.Go(func() {
		once := func() {
			if run := r.current(); run != nil {
				r.mirror(run.life, block)
			}
		}
		for r.running(ctx, mirrorGap) {
			once()
		}
		if r.afterSteps(ctx, mirrorGap) {
			once()
		}
	})
}

func (r *router) mirror(ctx context.Context, block int) {
	c := record.Copy{Begin: r.clock.now(), Reader: r.id, Host: r.hosts[block]}
	folder := r.folder("mirror")
	if _, err := r.wick(ctx, "mirror", r.folderAddress(block, record.Kept), folder, "--delete"); exitedWith(err, 4) {
		c.Unchecked = !strings.Contains(err.Error(), "lacks changes that this copy has had") // either way its files are judged as after a success
	} else if err != nil {
		c.Error = err.Error()
	}
	c.End = r.clock.now()
	c.Files = filesIn(folder)
	r.record.Add(record.Entry{Copy: &c})
}

func filesIn(folder string) map[string]record.Body {
	files := map[string]record.Body{}
	entries, _ := os.ReadDir(folder) // a run that failed may have made none
	for _, entry := range entries {
		if entry.Name() != ".wick-mirror" {
			content, _ := os.ReadFile(filepath.Join(folder, entry.Name())) // nothing matches no version
			files[entry.Name()] = record.Consume(strings.NewReader(string(content)))
		}
	}
	return files
}
