package inbox

import (
	"io"
	"syscall"
	"testing"

	"lanternwick.org/wick/internal/member/home"
)

type crampedDisk struct{ Disk }

func (crampedDisk) Write(string, io.Reader) error { return syscall.ENOSPC }

func TestTheMemberIsToldOfAFileThatTheDiskHasRefused(t *testing.T) {
	f, h := newFolder(t)
	h.Terms.InboxLimits = home.InboxLimits{Largest: home.MaxInboxRoom / 2, Room: home.MaxInboxRoom}
	check(t, h.Trouble())
	f.disk = crampedDisk{Machine}
	expect(t, "the sender", parcel{"a", "one"}.send(h), ErrFull)
	expect(t, "the member", h.Trouble(), ErrFull)
}
