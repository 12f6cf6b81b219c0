package play

import (
	"bytes"
	"context"
	cryptorand "crypto/rand"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"lanternwick.org/wick/audit/record"
)

// This file plays an inbox's member and its second router.

const (
	inboxName = "new-inbox"
	// collectLimit is how long a first holder may take to collect the next delivery from its second router.
	collectLimit = 100 * time.Second
)

// inboxFolder is on a disk that can be filled, or else on the one that loses power.
func (r *router) inboxFolder(kind string) string {
	if r.plan.OwnDisks {
		return r.holding(kind)
	}
	return r.dir + "-" + kind
}

func (r *router) hasInbox() bool {
	_, has := r.plan.Inboxes[r.id]
	return has
}

func (r *router) setUpInboxes(ctx context.Context) error {
	if r.hasInbox() {
		if err := r.makeDisk(); err != nil {
			return err
		}
		link, err := r.openInbox(ctx, "invitation-")
		phrase, phraseErr := r.output(ctx, "", "keys", "phrase")
		if err := errors.Join(err, phraseErr, r.notices.post("phrase-"+routerName(r.id), []byte(phrase)), r.notices.post("inbox-"+routerName(r.id), []byte(link))); err != nil {
			return err
		}
	}
	for first, seconds := range r.plan.Inboxes {
		if slices.Contains(seconds, r.id) {
			return errors.Join(r.makeDisk(), r.follow(ctx, first, "invitation-", r.inboxFolder("copy")))
		}
	}
	return nil
}

// openInbox posts the second router's invitation under a title, and returns two links with a space between them.
func (r *router) openInbox(ctx context.Context, title string) (string, error) {
	if err := errors.Join(os.Mkdir(r.inboxFolder("inbox"), 0o700), os.Mkdir(r.inboxFolder("read"), 0o700)); err != nil {
		return "", err
	}
	link, err := r.wick(ctx, "inbox", r.inboxFolder("inbox"), "--as", inboxName, "--max-size", "2MB", "--wait", setUpLimit.String())
	if err != nil {
		return "", err
	}
	other, err := r.wick(ctx, "link", "add", inboxName, string(record.Kept))
	return strings.Trim(strings.TrimPrefix(link, "http://"), "/") + " " + other, errors.Join(err, r.inviteFollowers(ctx, inboxName, title, r.plan.Inboxes[r.id]))
}

func (m *machine) inboxLinks(ctx context.Context, owner int) (main, other string, err error) {
	text, err := m.notices.await(ctx, m.machineOf(owner), "inbox-"+routerName(owner))
	main, other, _ = strings.Cut(string(text), " ")
	return main, other, err
}

func (r *router) loseInbox() error {
	r.editing.Lock()
	defer r.editing.Unlock()
	r.note(record.LostFolder, 0, "")
	return errors.Join(os.RemoveAll(r.inboxFolder("inbox")), os.RemoveAll(r.inboxFolder("read")))
}

// recoverInbox follows the manual's recipe for a lost computer.
func (r *router) recoverInbox(ctx context.Context) error {
	link, _, err := r.inboxLinks(ctx, r.id)
	if err != nil {
		return err
	}
	if err := r.recoverAs(ctx, r.id, link, inboxName); err != nil {
		return err
	}
	if err := r.insist(ctx, "rekey", inboxName); err != nil {
		return err
	}
	_, err = r.openInbox(ctx, "new-invitation-")
	return err
}

// insist repeats a command until it succeeds, as a member would who is told to try later, or to vouch for a clock that is right.
func (r *router) insist(ctx context.Context, args ...string) error {
	const vouch = "--clock-is-right"
	for {
		_, err := r.wick(ctx, args...)
		if err == nil || !r.running(ctx, time.Second) {
			return err
		} else if exitedWith(err, 4) && strings.Contains(err.Error(), vouch) {
			r.note(record.BlamedClock, 0, err.Error())
			args = []string{"rekey", inboxName, vouch} // as the message says: the command itself has taken effect
		}
	}
}

// tidyInbox moves files out of the inbox, so that only wick's receipts can stop a repeat.
func (r *router) tidyInbox() {
	r.editing.Lock()
	defer r.editing.Unlock()
	for _, path := range r.inboxFiles("inbox") {
		r.noteFind(record.Appeared, path)
		_ = os.Rename(path, filepath.Join(r.inboxFolder("read"), cryptorand.Text()[:8]+"-"+filepath.Base(path))) // on a full disk it stays
	}
}

// inboxFiles leaves out the hidden folder in which an inbox has its receipts.
func (r *router) inboxFiles(kind string) (paths []string) {
	_ = filepath.WalkDir(r.inboxFolder(kind), func(path string, entry fs.DirEntry, err error) error { // most routers have none
		if err == nil && entry.Name() == ".wick-inbox" {
			return fs.SkipDir
		} else if err == nil && entry.Type().IsRegular() {
			paths = append(paths, path)
		}
		return nil
	})
	return paths
}

func (r *router) noteFind(place record.Place, path string) {
	content, _ := os.ReadFile(path) // nothing matches no parcel
	r.record.Add(record.Entry{Find: &record.Find{
		At: r.clock.now(), Router: r.id, Place: place, File: filepath.Base(path),
		Parcel: string(record.ParcelID.Find(append(content, path...))), Body: record.Consume(bytes.NewReader(content)),
	}})
}

// drainInboxes lists the outboxes, and then gives what they call delivered its time to be collected.
func (m *machine) drainInboxes(ctx context.Context) error {
	if m.plan.Inboxes == nil {
		return nil
	}
	for _, r := range m.routers {
		r.noteOutbox(ctx)
	}
	if _, err := m.meet(ctx, "listed"); err != nil {
		return err
	}
	return m.each(func(r *router) error {
		for left, since := r.uncollected(), r.clock.now(); left > 0 && r.clock.now() < since+collectLimit && sleep(ctx, time.Second); {
			if now := r.uncollected(); now != left {
				left, since = now, r.clock.now()
			}
		}
		return ctx.Err()
	})
}

func (r *router) uncollected() int {
	pattern := filepath.Join(r.inboxFolder("copy"), ".wick-deliveries", strings.Repeat("?", 64))
	untouched, _ := filepath.Glob(pattern) // the pattern is sound
	begun, _ := filepath.Glob(pattern + "-handed")
	return len(untouched) + len(begun)
}

func (r *router) noteInboxes() {
	if r.plan.Inboxes == nil {
		return
	}
	for _, path := range append(r.inboxFiles("inbox"), r.inboxFiles("read")...) {
		r.noteFind(record.Received, path)
	}
	for _, path := range r.inboxFiles("copy") {
		r.noteFind(record.Relayed, path)
	}
}
