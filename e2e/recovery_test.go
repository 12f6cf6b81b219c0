package e2e

import (
	"path/filepath"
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
		w.says(w.said(laptop, "restore", backup, "--key-file", key), "wick rekey NAME")
		w.says(w.said(laptop, "rekey", "essays"), "wick claim essays --public")
	})
}
