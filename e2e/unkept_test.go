package e2e

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"lanternwick.org/wick/internal/harness/long"
)

func TestACommandSaysWhatNoFriendWouldBringBack(t *testing.T) {
	long.Test(t)
	inVirtualTime(t, func(t testing.TB) {
		w, owner, friend := newPair(t)
		e, backup := w.publishEssays(owner), filepath.Join(t.TempDir(), "sites.age")
		e.put("signed.md", "---\nauthor: Ada Quill\n---\nOn lamps")
		key := filepath.Join(t.TempDir(), "key")
		w.run(owner, "backup", backup, "--key-file", key)
		fill := strings.NewReplacer("FOLDER", e.folder, "CARD", w.run(friend, "card"), "BACKUP", backup, "KEY", key).Replace
		for _, command := range []string{
			"allow FOLDER", "allow FOLDER --name Quill", "allow FOLDER --always", "restore BACKUP --key-file KEY",
			"site rename essays drafts", "friend add " + friend.Name + " CARD --at none",
		} {
			if said := w.said(owner, filled(command, fill)...); !strings.Contains(said, onlyOnThisDisk) || strings.Contains(said, "need not repeat") {
				t.Errorf("%s says %q", command, said)
			}
		}
	})
}

func TestASecretLinkIsOnlyOnThisDiskUntilAFriendIsConfirmed(t *testing.T) {
	long.Test(t)
	inVirtualTime(t, func(t testing.TB) {
		w := newWorld(t, 2, nil)
		inviter, newcomer := w.mesh[0], w.mesh[1]
		w.joinAfresh(newcomer, w.run(inviter, "invite", "ben"))
		w.shows(inviter, "friend list", "ben +up")
		link := w.publishEssays(newcomer).main
		if said := w.said(inviter, "nickname", "add", "prose", link); !strings.Contains(said, onlyOnThisDisk) {
			t.Errorf("before that, it says %q", said)
		}
		w.run(inviter, "friend", "confirm", "ben")
		if said := w.said(inviter, "nickname", "add", "verse", link); strings.Contains(said, onlyOnThisDisk) {
			t.Errorf("afterwards it says %q", said)
		}
	})
}

func TestAnOldDiskPrintsNoRevokedMainLink(t *testing.T) {
	long.Test(t)
	inVirtualTime(t, func(t testing.TB) {
		w, owner, _ := newPair(t)
		e, old := w.publishEssays(owner), t.TempDir()
		owner.Kill()
		w.tool("cp", "-a", owner.Dir+"/.", old)
		w.check(owner.Start(w.ctx))
		next := w.run(owner, "link", "remove", "essays", "main")
		owner.Kill()
		w.check(os.RemoveAll(owner.Dir))
		w.tool("cp", "-a", old, owner.Dir)
		if out, err := owner.Wick(w.ctx, "publish", e.folder); err == nil || strings.Contains(out, e.main) {
			t.Errorf("a stopped router prints %q, and ends with %v", out, err)
		}
		if out, err := owner.Wick(w.ctx, "invite", "ben", "--at", "127.0.0.1:9", "--link", "essays"); err == nil || !strings.Contains(err.Error(), "has been revoked") {
			t.Errorf("an invitation with that link is %q, %v", out, err)
		}
		started := w.startAfter(owner, 300*time.Millisecond)
		if link := w.run(owner, "claim", "essays"); link != next {
			t.Errorf("a router that catches up meanwhile prints %s, and the revoked link is %s", link, e.main)
		}
		started()
	})
}
