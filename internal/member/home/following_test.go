package home

import "testing"

// followerOf has a new router join the block of a directory from granting, and returns a way to bring it into step.
// That takes the other directories whose notices the mesh has.
func followerOf(t *testing.T, first *Dir) (second *Dir, step func(...*Dir) *Block) {
	second = newDir(t)
	alter(t, first, func(_ *State, b *Block) {
		_, invitation, err := b.Invite("attic")
		check(t, err)
		check(t, own(second, func(o Owner) error { _, err := o.Join(invitation, "essays", copyFolder); return err }))
	})
	step = func(others ...*Dir) *Block {
		from := read(first)
		from.Claimed = meshOf(others...).Has
		b := from.State.Block("essays")
		check(t, own(second, func(o Owner) error { return o.Take(b.Address, from.Share(b)) }))
		return must(second.State()).Block("essays")
	}
	step()
	return second, step
}

func TestACopyThatWasUnpublishedStaysSoUntilItsMemberJoinsAgain(t *testing.T) {
	for what, changes := range map[string][]func(*State, *Block){
		"no longer listed": {func(_ *State, b *Block) { b.Services[0].Listed = false }},
		"a lower port":     {func(_ *State, b *Block) { b.Publish(Service{Port: 8, Folder: "/drafts"}) }},
		"published again":  {func(_ *State, b *Block) { b.Unpublish(essaysFolder) }, func(_ *State, b *Block) { b.Publish(essaysFolder) }},
	} {
		for _, declines := range []bool{false, true} {
			first := granting(t)
			second, step := followerOf(t, first)
			if declines {
				alter(t, second, func(_ *State, b *Block) { b.Unpublish(essaysFolder) })
			}
			for _, change := range changes {
				alter(t, first, change)
				check(t, second.Heed(meshOf(first)))
				step()
			}
			if served := step().Services; (len(served) == 0) != declines {
				t.Errorf("%s, and unpublished at the follower: %v. It serves %v", what, declines, served)
			}
			check(t, own(second, func(o Owner) error {
				_, err := o.Join(o.State.Follows[0].Invitation(), "essays", copyFolder)
				return err
			}))
			if len(step().Services) == 0 {
				t.Errorf("%s: it serves nothing after joining again", what)
			}
		}
	}
}

func TestGivingUpStopsAFollowerThatTheDiskDoesNotKnowOf(t *testing.T) {
	for _, forgets := range []bool{false, true} {
		first := granting(t)
		old := copyOf(t, first.Path(""))
		if !forgets { // the later disk has a further notice, which the old one lacks
			alter(t, first, func(s *State, b *Block) { s.ConfirmBlock(b, Mesh{}) })
		}
		second, _ := followerOf(t, first)
		if forgets {
			check(t, own(old, func(o Owner) error { return o.Forget("essays") }))
		} else {
			alter(t, old, (*State).GiveUp)
		}
		if forgets { // a third copy then gives the block up, which is not the member's word
			check(t, first.Heed(meshOf(old)))
			old = first
		}
		check(t, second.Heed(meshOf(old)))
		s := must(second.State())
		if b := s.Blocks[0]; (b.Standing == Held) != forgets || (len(b.Services) > 0) != forgets || len(s.Withdrawn) > 0 {
			t.Errorf("forgotten: %v. The follower's block is %s, with %v, and it gives %d notices", forgets, b.Standing, b.Services, len(s.Withdrawn))
		}
	}
}

func TestAFollowerThatWasOffDuringARenewalHearsWhatWasTakenDown(t *testing.T) {
	for what, change := range map[string]func(*State, *Block){
		"unpublished": func(_ *State, b *Block) { b.Unpublish(essaysFolder) },
		"given up":    (*State).GiveUp,
	} {
		first := granting(t)
		second, step := followerOf(t, first)
		renewed := copyOf(t, first.Path(""))
		must(renewed.RenewIdentity())
		alter(t, renewed, change)
		check(t, second.Heed(meshOf(renewed)))
		if served := must(second.State()).Folders(); len(served) > 0 {
			t.Errorf("%s: it serves %v", what, served)
		}
		// If that was a copy, its original has the follower back.
		check(t, first.Heed(live(meshOf(renewed))))
		step(renewed)
		check(t, second.Heed(meshOf(renewed, first)))
		if served := must(second.State()).Folders(); len(served) != 1 {
			t.Errorf("%s on a copy: it serves %v for the original", what, served)
		}
	}
}

func TestAFollowerThatWasOffHearsThatAFolderIsNoLongerListed(t *testing.T) {
	for _, renewed := range []bool{false, true} {
		first := granting(t)
		second, step := followerOf(t, first)
		if renewed {
			must(first.RenewIdentity())
		}
		alter(t, first, func(_ *State, b *Block) { b.Services[0].Listed = false })
		check(t, second.Heed(meshOf(first)))
		if served := must(second.State()).Block("essays").Services; len(served) != 1 || served[0].Listed {
			t.Errorf("renewed: %v. It serves %+v", renewed, served)
		}
		alter(t, first, func(_ *State, b *Block) { b.Services[0].Listed = true })
		step()
		check(t, second.Heed(meshOf(first)))
		if served := must(second.State()).Block("essays").Services; len(served) != 1 || !served[0].Listed {
			t.Errorf("renewed: %v. With the list back, it serves %+v", renewed, served)
		}
	}
}
