package e2e

import (
	"os"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"lanternwick.org/wick/internal/access/control"
	"lanternwick.org/wick/internal/harness/localmesh"
	"lanternwick.org/wick/internal/harness/long"
	"lanternwick.org/wick/internal/member/card"
	"lanternwick.org/wick/internal/member/home"
)

const unanswered = "does not answer"

// joinAfresh has a command make the router that uses an invitation, and returns its check words.
func (w *world) joinAfresh(r *localmesh.Router, invitation ...string) string {
	w.Helper()
	r.Kill()
	w.check(os.RemoveAll(r.Dir))
	out := w.run(r, append([]string{"join", "--listen", w.host.Address(), "--proxy", "127.0.0.1:0"}, invitation...)...)
	w.check(r.Start(w.ctx))
	return out[strings.Index(out, ": ")+2:]
}

func TestOneMessageLeadsToAFirstPage(t *testing.T) {
	long.Test(t)
	bothWays(t, func(t testing.TB) {
		w := newWorld(t, 2, nil)
		inviter, newcomer := w.mesh[0], w.mesh[1]
		folder := t.TempDir()
		w.write(folder+"/lamps.txt", "On lamps")
		w.fails(inviter, "no friends", "claim", "essays")
		w.run(inviter, "serve", "essays", "80", folder)
		link := w.run(inviter, "link", "add", "essays", "ben")
		line := w.run(inviter, "invite", "Ben", "--link", link)

		words := w.joinAfresh(newcomer, "> "+line[:70]+"=\n>", line[70:]+".")
		w.run(newcomer, "join", line)
		w.shows(inviter, "friend list", `ben +up`, `unconfirmed .*"`+words+`"`)
		w.shows(newcomer, "friend list --words", words)
		w.shows(inviter, "status", `not\s+confirmed\s+ben`)
		w.run(inviter, "friend", "confirm", "ben")
		w.check(inviter.Await(w.ctx, func(s control.Status) bool { return s.Blocks[0].Reachable }))
		w.reads(newcomer, link, "lamps.txt", "On lamps")
		w.reads(inviter, w.publishEssays(newcomer).main, "lamps.txt", "On lamps")
	})
}

func TestAnInvitationMakesOneFriendOfTwoWhoTry(t *testing.T) {
	long.Test(t)
	inVirtualTime(t, func(t testing.TB) {
		w := newWorld(t, 3, nil)
		inviter, line := w.mesh[0], w.run(w.mesh[0], "invite", "ben")
		w.fails(inviter, "your own invitation", "join", line)
		var both sync.WaitGroup
		errs := make([]error, 2)
		for i := range errs {
			both.Go(func() { _, errs[i] = w.mesh[1+i].Wick(w.ctx, "join", line) })
		}
		both.Wait()
		loser := 1 - slices.Index(errs, nil)
		if loser > 1 || errs[loser] == nil || !strings.Contains(errs[loser].Error(), unanswered) || len(w.status(inviter).Friends) != 1 {
			t.Fatalf("the two got %v", errs)
		}
		if got := w.status(w.mesh[1+loser]).Counters.ReceivedDatagrams; got > 0 {
			t.Errorf("the second was sent %d datagrams", got)
		}
	})
}

// expireIn stands in for a change of the inviter's clock.
func (w *world) expireIn(inviter *localmesh.Router, left time.Duration) {
	dir, err := home.Open(inviter.Dir)
	w.check(err)
	w.check(dir.Update(func(s *home.State) error {
		for i := range s.Invitations {
			s.Invitations[i].Expires = time.Now().Add(left).UTC().Truncate(time.Second)
		}
		return nil
	}))
	w.run(inviter, "reload")
}

func TestAnInvitationIsErasedOnlyOnceWitnessesSayThatItHasExpired(t *testing.T) {
	long.Test(t)
	inVirtualTime(t, func(t testing.TB) {
		const day = 24 * time.Hour
		w := newWorld(t, 3, [][2]int{{0, 1}})
		inviter, newcomer := w.mesh[0], w.mesh[2]
		line := w.run(inviter, "invite", "ben")
		w.besideAWitness(inviter, w.mesh[1], -30*day)
		time.Sleep(30 * time.Second)
		w.expireIn(inviter, -23*day)
		w.run(newcomer, "join", line)
		w.shows(inviter, "friend list", `ben +up`)

		w.run(inviter, "invite", "cy")
		time.Sleep(10 * time.Second)
		w.expireIn(inviter, -31*day)
		time.Sleep(5 * time.Second)
		if list := w.shows(inviter, "friend list", `ben +up`); strings.Contains(list, "invited") {
			t.Error("an expired invitation is kept:", list)
		}
	})
}

func TestAnInvitationEnds(t *testing.T) {
	long.Test(t)
	for name, end := range map[string]func(w *world, inviter *localmesh.Router){
		"withdrawn": func(w *world, inviter *localmesh.Router) { w.run(inviter, "friend", "remove", "ben") },
		"replaced":  func(w *world, inviter *localmesh.Router) { w.run(inviter, "invite", "ben") },
		"by the inviter's clock": func(w *world, inviter *localmesh.Router) {
			w.expireIn(inviter, time.Second)
			time.Sleep(2 * time.Second)
		},
	} {
		t.Run(name, func(t *testing.T) {
			inVirtualTime(t, func(t testing.TB) {
				w := newWorld(t, 3, [][2]int{{0, 1}})
				line := w.run(w.mesh[0], "invite", "ben")
				end(w, w.mesh[0])
				w.fails(w.mesh[2], unanswered, "join", line)

				w.mesh.Kill()
				time.Sleep(7 * 24 * time.Hour)
				w.ctx = t.Context()
				w.fails(w.mesh[2], "expired on", "join", line)
			})
		})
	}
}

func TestJoiningSurvivesAKillAtAnyMoment(t *testing.T) {
	long.Test(t)
	inVirtualTime(t, func(t testing.TB) {
		for round := range 24 {
			w := newWorld(t, 3, [][2]int{{0, 2}}[:round%2])
			inviter, newcomer, killed := w.mesh[0], w.mesh[1], w.mesh[round/2%2]
			words := w.joinAfresh(newcomer, w.run(inviter, "invite", "ben"))
			time.Sleep(time.Duration([]int{0, 4, 6, 20, 150, 300}[round/4]) * time.Millisecond)
			killed.Kill()
			w.check(killed.Start(w.ctx))
			if strings.Contains(w.shows(inviter, "friend list", words), "waiting") && round%2 == 0 { // a restart with no friend to ask
				w.run(inviter, "friend", "confirm", "ben")
			}
			if list := w.shows(inviter, "friend list --words", `ben +up`, words); strings.Contains(list, "invited") {
				t.Errorf("the invitation is left:\n%s", list)
			}
			w.shows(newcomer, "friend list", `inviter +up`)
			w.mesh.Kill()
		}
	})
}

func TestAnOldDiskRevivesNoInvitation(t *testing.T) {
	long.Test(t)
	for name, links := range map[string][][2]int{"with a friend": {{0, 1}}, "with none": nil} {
		t.Run(name, func(t *testing.T) {
			inVirtualTime(t, func(t testing.TB) {
				w := newWorld(t, 4, links)
				inviter, friend, newcomer, thief := w.mesh[0], w.mesh[1], w.mesh[2], w.mesh[3]
				line := w.run(inviter, "invite", "ben")
				putBack := w.snapshot(inviter)
				w.run(newcomer, "join", line)
				w.loseDisk(inviter)
				friend.Kill()
				putBack()
				w.check(inviter.Start(w.ctx))
				w.fails(thief, unanswered, "join", line)
				w.check(friend.Start(w.ctx))
				w.fails(thief, unanswered, "join", line)
				if links != nil {
					w.shows(inviter, "friend list", `ben +paused.*\n +unconfirmed`)
				}
				w.run(thief, "join", w.run(inviter, "invite", "cy"))
			})
		})
	}
}

func TestAfterARestartAnInvitationWaitsForAFriend(t *testing.T) {
	long.Test(t)
	inVirtualTime(t, func(t testing.TB) {
		w := newWorld(t, 3, [][2]int{{0, 1}})
		inviter, friend, newcomer := w.mesh[0], w.mesh[1], w.mesh[2]
		line := w.run(inviter, "invite", "ben")
		friend.Kill()
		inviter.Kill()
		w.check(inviter.Start(w.ctx))
		w.fails(newcomer, unanswered, "join", line)
		w.shows(inviter, "status", "An invitation from before the router started")
		w.check(friend.Start(w.ctx))
		w.shows(inviter, "friend list", `ben +up`)
	})
}

func TestARemovedFriendIsNotToldThatTheyHaveJoined(t *testing.T) {
	long.Test(t)
	inVirtualTime(t, func(t testing.TB) {
		w := newWorld(t, 3, [][2]int{{0, 1}})
		inviter, newcomer := w.mesh[0], w.mesh[2]
		line := w.run(inviter, "invite", "ben")
		w.run(newcomer, "join", line)
		time.Sleep(5 * time.Second)
		w.run(newcomer, "join", line)
		w.run(inviter, "friend", "remove", "ben")
		w.fails(newcomer, unanswered, "join", line)
	})
}

func TestAnOldDiskNamesTheInvitationsThatItHasLost(t *testing.T) {
	inVirtualTime(t, func(t testing.TB) {
		w, inviter, _ := newPair(t)
		w.run(inviter, "invite", "earlier")
		putBack := w.copyDisk(inviter)
		w.run(inviter, "invite", "cleo")
		w.run(inviter, "invite", "unwanted")
		time.Sleep(45 * time.Second)
		w.run(inviter, "friend", "remove", "unwanted")
		putBack()
		if status := w.shows(inviter, "status", `wick\s+invite\s+cleo`); regexp.MustCompile(`invite\s+(earlier|unwanted)`).MatchString(status) {
			t.Errorf("it names another too:\n%s", status)
		}
	})
}

func TestAFirstInvitationOutlastsAChangeOfMode(t *testing.T) {
	inVirtualTime(t, func(t testing.TB) {
		w := newWorld(t, 2, nil)
		line := w.run(w.mesh[0], "invite", "ben")
		w.check(os.Chmod(w.mesh[0].Dir+"/state.json", 0o600))
		w.write(w.mesh[0].Dir+"/state.stamp", "1\n") // in case the file system's clock has not moved
		w.run(w.mesh[1], "join", line)
	})
}

// Nothing tells a restart from a snapshot of the time before the invitation was used.
func TestAfterARestartAFirstInvitationWaitsForItsMember(t *testing.T) {
	inVirtualTime(t, func(t testing.TB) {
		w := newWorld(t, 2, nil)
		inviter, newcomer := w.mesh[0], w.mesh[1]
		line := w.run(inviter, "invite", "ben")
		inviter.Kill()
		w.check(inviter.Start(w.ctx))
		w.fails(inviter, "has not joined", "friend", "confirm", "ben")
		words := w.joinAfresh(newcomer, line)
		w.fails(newcomer, unanswered, "join", line)
		if got := w.status(newcomer).Counters.ReceivedDatagrams; got > 0 {
			t.Errorf("the newcomer was sent %d datagrams", got)
		}
		w.shows(inviter, "status", `waits\s+to\s+join`)
		w.shows(inviter, "friend list", `waiting .*"`+words+`"`)
		w.run(inviter, "friend", "confirm", "ben")
		w.shows(inviter, "friend list", `ben +up`)
	})
}

func TestAFirstInvitationMayComeBeforeTheStart(t *testing.T) {
	inVirtualTime(t, func(t testing.TB) {
		w := newWorld(t, 2, nil)
		inviter := w.mesh[0]
		inviter.Kill()
		line := w.run(inviter, "invite", "ben")
		w.check(inviter.Start(w.ctx))
		w.run(w.mesh[1], "join", line)
	})
}

func TestNobodyTakesThePlaceOfANewcomerWhoWaits(t *testing.T) {
	inVirtualTime(t, func(t testing.TB) {
		w := newWorld(t, 4, [][2]int{{0, 1}})
		inviter, friend, newcomer, thief := w.mesh[0], w.mesh[1], w.mesh[2], w.mesh[3]
		line := w.run(inviter, "invite", "ben")
		friend.Kill()
		inviter.Kill()
		w.check(inviter.Start(w.ctx))
		words := w.joinAfresh(newcomer, line)
		w.shows(inviter, "friend list", words)
		newcomer.Kill()
		w.check(friend.Start(w.ctx))
		w.fails(thief, unanswered, "join", line)
		w.check(newcomer.Start(w.ctx))
		w.shows(inviter, "friend list", `ben +up`, words)
	})
}

func TestAnInvitationLastsAWeekByTheWitnessesClock(t *testing.T) {
	long.Test(t)
	const day = 24 * time.Hour
	for _, behind := range []time.Duration{9 * day, -365 * day} {
		t.Run(behind.String(), func(t *testing.T) {
			inVirtualTime(t, func(t testing.TB) {
				w := newWorld(t, 3, [][2]int{{0, 1}})
				inviter := w.mesh[0]
				w.besideAWitness(inviter, w.mesh[1], behind)
				time.Sleep(30 * time.Second)
				line := w.run(inviter, "invite", "ben")
				welcome, err := card.ParseWelcome(line)
				if lasts := time.Until(welcome.Expires) - behind; err != nil || (lasts-7*day).Abs() > 2*time.Hour {
					t.Errorf("with a clock that is %v behind, it lasts for %v: %v", behind, lasts, err)
				}
				if behind > 0 { // it ends although the machine's clock would allow it
					w.expireIn(inviter, behind-time.Minute)
					w.fails(w.mesh[2], unanswered, "join", line)
				}
			})
		})
	}
}
