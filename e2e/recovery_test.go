package e2e

import (
	"path/filepath"
	"regexp"
	"testing"

	"lanternwick.org/wick/internal/harness/long"
)

func TestTheFirstClaimAfterARecoverySaysWhomItShutsOut(t *testing.T) {
	long.Test(t)
	inVirtualTime(t, func(t testing.TB) {
		o := newOffice(t)
		laptop := o.mesh[4]
		o.editor.Kill()
		o.recoverOn(laptop)
		o.shows(laptop, "status", `wick\s+rekey\s+submissions`)
		o.shows(laptop, "site list", `wick rekey submissions`)
		o.world.says(o.said(laptop, "claim", "submissions"), "second router is now shut off", "wick link add submissions READER", "--new-links")
	})
}

func TestARekeySaysThatItShutsALinkWhichWasMadePublicAfterTheBackup(t *testing.T) {
	long.Test(t)
	inVirtualTime(t, func(t testing.TB) {
		w, lost, laptop := newRing(t, 4)
		w.publishEssays(lost)
		backup, key := filepath.Join(t.TempDir(), "backup"), filepath.Join(t.TempDir(), "key")
		w.run(lost, "backup", backup, "--key-file", key)
		w.run(lost, "claim", "essays", "--public")
		lost.Kill()
		w.says(w.said(laptop, "restore", backup, "--key-file", key), "wick rekey NAME", "--stay-dark")
		w.says(w.said(laptop, "rekey", "essays"), "wick claim essays --public", "--after-handshake")
	})
}

func TestAnOldDiskMakesNoPhraseThatPassesForItsSites(t *testing.T) {
	long.Test(t)
	inVirtualTime(t, func(t testing.TB) {
		w, owner, _ := newPair(t)
		putBack := w.copyDisk(owner)
		w.publishEssays(owner)
		putBack()
		w.shows(owner, "status", "The site essays is not on this router")
		w.fails(owner, "use your paper", "keys", "phrase")
	})
}

func TestFilesThatAreHeldBackAfterARecoveryAreNotCalledOlder(t *testing.T) {
	long.Test(t)
	inVirtualTime(t, func(t testing.TB) {
		w, lost, _ := newRing(t, 6)
		second, laptop, copied := w.mesh[1], w.mesh[4], filepath.Join(t.TempDir(), "copy")
		e := w.publishEssays(lost)
		e.put("poem.md", "---\nauthor: Mara Finch\n---\nThe tide goes out.\n")
		w.run(lost, "allow", e.folder)
		w.run(second, "holder", "join", w.run(lost, "holder", "invite", "essays", second.Name), copied)
		w.inStep(lost, second)
		lost.Kill()
		(&office{world: w, editor: lost}).recoverOn(laptop)
		w.run(laptop, "publish", e.folder, "--as", "essays")
		_, _ = second.Wick(w.ctx, "holder", "join", w.run(laptop, "holder", "invite", "essays", second.Name), copied) // it may say that a file is in doubt
		if status := w.shows(laptop, "status", `are\s+held\s+back\s+here`); regexp.MustCompile(`are\s+older`).MatchString(status) {
			t.Errorf("it says:\n%s", status)
		}
		w.run(laptop, "allow", e.folder)
		w.inStep(laptop, second)
	})
}
