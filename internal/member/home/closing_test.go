package home

import (
	"fmt"
	"slices"
	"testing"

	"lanternwick.org/wick/internal/harness/long"
)

var draftsFolder = Service{Port: 81, Folder: "/drafts", Listed: true}

func serveDrafts(mesh Mesh) func(*State, *Block) {
	return func(s *State, b *Block) {
		b.Publish(draftsFolder)
		s.ConfirmPort(b, draftsFolder, true, mesh)
	}
}

func unserveDrafts(_ *State, b *Block) { b.Unpublish(draftsFolder) }

func unlistDrafts(_ *State, b *Block) { find(b.Services, atDrafts).Listed = false }

func atDrafts(s *Service) bool { return s.SamePort(draftsFolder) }

// draftsAt says what a follower serves of the drafts once it has heard the directories' notices.
func draftsAt(t *testing.T, follower *Dir, dirs ...*Dir) string {
	t.Helper()
	check(t, follower.Heed(meshOf(dirs...)))
	services := must(follower.State()).Block("essays").Services
	if !slices.ContainsFunc(services, func(s Service) bool { return s.SamePort(essaysFolder) && s.Listed }) {
		t.Errorf("the other folder has suffered: %+v", services)
	}
	if s := find(services, atDrafts); s == nil {
		return "nothing"
	} else if s.Listed {
		return "all"
	}
	return "files"
}

func TestWhatAnOldDiskHasPublishedAgainEndsAtAFollowerThatWasOff(t *testing.T) {
	long.Test(t)
	for what, c := range map[string]struct {
		end  func(*State, *Block)
		left string
	}{
		"unpublished": {unserveDrafts, "nothing"},
		"replaced":    {func(_ *State, b *Block) { b.Publish(Service{Port: 81, Target: "127.0.0.1:81"}) }, "nothing"},
		"unlisted":    {unlistDrafts, "files"},
	} {
		for _, renewed := range []bool{false, true} {
			for _, lostEndings := range []int{0, 2} {
				t.Run(fmt.Sprint(what, renewed, lostEndings), func(t *testing.T) {
					first := granting(t)
					second, step := followerOf(t, first)
					old := copyOf(t, first.Path(""))
					for range lostEndings {
						alter(t, first, serveDrafts(meshOf(first)))
						alter(t, first, c.end)
					}
					alter(t, first, serveDrafts(meshOf(first)))
					step()
					if renewed {
						must(old.RenewIdentity())
						alter(t, old, serveDrafts(meshOf(first)))
					} else { // as with the router stopped
						alter(t, old, serveDrafts(Mesh{}))
						check(t, old.RecallClosings(meshOf(first)))
					}
					if got := draftsAt(t, second, first, old); got != "all" {
						t.Fatalf("while it is published, the follower serves %s", got)
					}
					alter(t, old, c.end)
					if got := draftsAt(t, second, first, old); got != c.left {
						t.Errorf("the follower serves %s, want %s", got, c.left)
					}
				})
			}
		}
	}
}

func TestAPortThatALaterDiskHasClosedCanBePublishedAgain(t *testing.T) {
	long.Test(t)
	old := granting(t)
	second, step := followerOf(t, old)
	later := copyOf(t, old.Path(""))
	for _, change := range []func(*State, *Block){serveDrafts(Mesh{}), unlistDrafts, unserveDrafts} {
		alter(t, later, change)
	}
	for round := range 3 {
		alter(t, old, serveDrafts(Mesh{})) // as with the router stopped
		step(later)
		if got := draftsAt(t, second, old, later); got != "all" {
			t.Errorf("round %d: the follower serves %s", round, got)
		}
		alter(t, old, unserveDrafts)
		if got := draftsAt(t, second, old, later); got != "nothing" {
			t.Errorf("round %d: after unserve, the follower serves %s", round, got)
		}
	}
}

func TestAnOldDiskEndsAListThatItNeverGave(t *testing.T) {
	long.Test(t)
	unlisted := Service{Port: draftsFolder.Port, Folder: draftsFolder.Folder}
	noList := func(mesh Mesh) func(*State, *Block) {
		return func(s *State, b *Block) {
			b.Publish(unlisted)
			s.ConfirmPort(b, unlisted, true, mesh)
		}
	}
	for _, hadFolder := range []bool{false, true} {
		for _, renewed := range []bool{false, true} {
			for _, lostEndings := range []int{0, 2} {
				t.Run(fmt.Sprint(hadFolder, renewed, lostEndings), func(t *testing.T) {
					first := granting(t)
					second, step := followerOf(t, first)
					if hadFolder {
						alter(t, first, noList(meshOf(first)))
					}
					old := copyOf(t, first.Path(""))
					for range lostEndings {
						alter(t, first, serveDrafts(meshOf(first)))
						alter(t, first, noList(meshOf(first)))
					}
					alter(t, first, serveDrafts(meshOf(first)))
					step()
					if renewed {
						must(old.RenewIdentity())
					}
					if got := draftsAt(t, second, first, old); got != "all" {
						t.Fatalf("while it is listed, the follower serves %s", got)
					}
					alter(t, old, noList(meshOf(first)))
					if got := draftsAt(t, second, first, old); got != "files" {
						t.Errorf("the follower serves %s", got)
					}
				})
			}
		}
	}
}
