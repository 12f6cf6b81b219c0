package e2e

import (
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"lanternwick.org/wick/internal/access/inbox"
	"lanternwick.org/wick/internal/harness/long"
	"lanternwick.org/wick/internal/member/home"
)

func TestAFileArrivesOnceHoweverItIsSent(t *testing.T) {
	long.Test(t)
	inVirtualTime(t, func(t testing.TB) {
		o := newOffice(t)
		own, revoked := o.run(o.editor, "link", "add", "submissions", "ada"), o.run(o.editor, "link", "add", "submissions", "bo")
		o.run(o.editor, "link", "remove", "submissions", "bo")
		path := o.write("a.txt", "one")
		var together sync.WaitGroup
		for _, link := range []string{o.link, o.link, own} {
			together.Go(func() {
				if _, err := o.writer.Wick(o.ctx, "send", path, link); err != nil {
					t.Error(err)
				}
			})
		}
		together.Wait()
		o.expectFiles(0, "a.txt=one")

		o.editor.Kill()
		for _, sent := range [][2]string{{"b.txt", revoked}, {"b.txt", own}, {"c.txt", o.link}, {"c.txt", own}, {"c.txt", revoked}} {
			o.says(o.writer, 1, "waits in the outbox", "send", o.write(sent[0], "two"), sent[1])
		}
		o.check(o.editor.Start(o.ctx))
		o.awaitOutboxes(o.writer)

		// Whoever was told "delivered" means it when they send again, and so does another member with an equal file.
		o.run(o.writer, "send", path, o.link)
		o.run(o.second, "send", path, o.link)
		o.expectFiles(0, "a (2).txt=one", "a (3).txt=one", "a.txt=one", "b.txt=two", "c.txt=two")
	})
}

func TestANewFolderGetsNothingAsNewThatTheOldOneHad(t *testing.T) {
	long.Test(t)
	inVirtualTime(t, func(t testing.TB) {
		o := newOfficeWithADeliveryWaiting(t)
		o.check(o.editor.Start(o.ctx))
		o.expectFiles(time.Minute, "a.txt=one")
		o.folder += "-new"
		o.run(o.editor, "inbox", o.folder, "--as", "submissions")
		time.Sleep(2 * time.Minute)
		o.expectFiles(0)

		o.check(os.RemoveAll(o.folder))
		o.run(o.editor, "inbox", o.folder)
		time.Sleep(2 * time.Minute)
		o.expectFiles(0, inbox.EarlierPlace+"=")
		o.folder = filepath.Join(o.folder, inbox.EarlierPlace)
		o.expectFiles(0, "a.txt=one")
	})
}

func TestAnInboxThatMovesGetsNothingAgainThatCameMeanwhile(t *testing.T) {
	long.Test(t)
	inVirtualTime(t, func(t testing.TB) {
		o, next := newOfficeWithADeliveryWaiting(t), t.TempDir()
		o.check(inbox.Prepare(next)) // these are the command's steps, with a delivery in between
		o.check(inbox.CopyReceipts(o.folder, next))
		o.check(o.editor.Start(o.ctx))
		o.expectFiles(time.Minute, "a.txt=one")
		o.editor.Kill()
		o.folder = next
		dir, err := home.Open(o.editor.Dir)
		o.check(err)
		o.check(dir.Update(func(s *home.State) error {
			s.Blocks[0].Services[0].Inbox.Folder = home.Path(o.folder)
			return nil
		}))
		o.check(o.editor.Start(o.ctx))
		time.Sleep(time.Minute)
		o.expectFiles(0)
	})
}
