package homepage

import (
	"cmp"
	"errors"
	"io/fs"
	"slices"
	"time"

	"lanternwick.org/wick/internal/access/control"
	"lanternwick.org/wick/internal/access/inbox"
	"lanternwick.org/wick/internal/access/outbox"
	"lanternwick.org/wick/internal/member/act"
)

type tray struct {
	act.Inbox
	Received     []received
	Beyond       int
	Err          error
	Broken, Full bool
}

type received struct {
	fs.FileInfo
	New bool
}

// countWait keeps an inbox on a disk that hangs from holding up the other tabs.
const countWait = time.Second

// Arrivals counts the files that have come since the Inbox tab was last shown.
func (v *view) Arrivals() int {
	inboxes, counted := act.Inboxes(v.Report.State), make(chan int, 1)
	if len(inboxes) == 0 || v.Name == "inbox" {
		return 0
	}
	go func() {
		count := 0
		for _, in := range inboxes {
			files, _ := in.Files() // that tab tells of a folder that cannot be read
			count += len(slices.DeleteFunc(v.member.News.Unseen(in.Folder, files), func(unseen bool) bool { return !unseen }))
		}
		counted <- count
	}()
	select {
	case count := <-counted:
		return count
	case <-time.After(countWait):
		return 0
	}
}

// Inboxes opens none of their files. From then on those count as seen.
func (v *view) Inboxes() (trays []tray) {
	sites := v.sites()
	for _, in := range act.Inboxes(v.Report.State) {
		files, err := in.Files()
		t := tray{Inbox: in, Err: cmp.Or(errors.Unwrap(err), err), Broken: err != nil}
		unseen := v.member.News.Unseen(in.Folder, files)
		for i, file := range files {
			t.Received = append(t.Received, received{file, unseen[i]})
		}
		t.Received, t.Beyond = firstFiles(t.Received)
		if err == nil && slices.Contains(unseen, true) {
			_ = v.member.News.MarkSeen(in.Folder, files) // or else they stay new
		}
		if s := first(sites, func(s site) bool { return s.Name == in.Site }); s != nil {
			status := s.statusOf(in.Folder)
			t.Broken, t.Full = t.Broken || status.OutOfReach(), status.Trouble == control.Full
		}
		trays = append(trays, t)
	}
	return trays
}

// ClosedInboxes returns those that have been taken off.
func (v *view) ClosedInboxes() []site {
	return slices.DeleteFunc(v.sites(), func(s site) bool { return !s.TakenOff || !s.WasInbox() })
}

type sent struct {
	Entries []outbox.Entry
	Err     error
}

// Outbox returns what the member has sent lately.
func (v *view) Outbox() sent {
	entries, err := outbox.In(inbox.Machine, v.member.Dir.Path("")).List()
	return sent{entries, err}
}
