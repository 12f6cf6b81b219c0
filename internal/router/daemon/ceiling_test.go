package daemon

import (
	"testing"

	"lanternwick.org/wick/internal/core/claim"
	"lanternwick.org/wick/internal/harness/long"
	"lanternwick.org/wick/internal/member/home"
)

func TestAFollowerClosesTheListAndTheBareNameWithoutTheDisk(t *testing.T) {
	long.Test(t)
	first, follower := pair(t, Options{})
	essays := folderOn(t, 80)
	essays.Listed = true
	first.hold(0, essays)
	var invitation claim.Link
	check(t, first.change(func(s *home.State) {
		b := &s.Blocks[0]
		b.Links.Main, b.Links.Public = home.Link{Link: claim.BlockKey{1}.MainLink(testNetwork)}, true
		var err error
		_, invitation, err = b.Invite("")
		check(t, err)
	}))
	check(t, follower.change(func(s *home.State) {
		_, err := home.Owner{Network: testNetwork, State: s, Ring: &home.Keyring{}}.Join(invitation, "library", t.TempDir())
		check(t, err)
	}))
	open := func(s *home.State, want bool) bool {
		if len(s.Blocks) == 0 || len(s.Blocks[0].Services) == 0 {
			return false
		}
		b := &s.Blocks[0]
		return b.Public() == want && b.Services[0].Listed == want && b.Services[0] == s.Follows[0].Copies()[0]
	}
	eventually(t, "the follower has the block", func() bool { return open(follower.enforced(), true) })
	eventually(t, "the follower has the folder", func() bool {
		follows := follower.status().Follows
		return len(follows) > 0 && follows[0].InStep
	})

	release := follower.hangDisk()
	check(t, first.change(func(s *home.State) { s.Blocks[0].Links.Public = false }))
	eventually(t, "the follower closes the bare name", func() bool { return !follower.enforced().Blocks[0].Public() })
	check(t, first.change(func(s *home.State) { s.Blocks[0].Services[0].Listed = false }))
	eventually(t, "the follower closes both", func() bool { return open(follower.enforced(), false) })
	release()
	eventually(t, "it stores that", func() bool { return open(follower.onDisk(), false) })
	check(t, first.change(func(s *home.State) { s.Blocks[0].Links.Public, s.Blocks[0].Services[0].Listed = true, true }))
	eventually(t, "it opens both again", func() bool { return open(follower.enforced(), true) })
}
