package e2e

import (
	"errors"
	"testing"
	"time"

	"lanternwick.org/wick/internal/core/node"
	"lanternwick.org/wick/internal/harness/knownbug"
	"lanternwick.org/wick/internal/harness/localmesh"
	"lanternwick.org/wick/internal/harness/long"
	"lanternwick.org/wick/internal/harness/memhost"
)

// besideAWitness restarts a router beside its only friend, whose clock is then ahead by so much.
func (w *world) besideAWitness(r, witness *localmesh.Router, ahead time.Duration) {
	witness.Kill()
	r.Kill()
	w.host.(*memhost.Host).Configure = func(_ string, config *node.Config) {
		config.Unix = func() int64 { return time.Now().Add(ahead).Unix() }
	}
	w.check(witness.Start(w.ctx))
	w.host.(*memhost.Host).Configure = nil
	w.check(r.Start(w.ctx))
}

func TestARekeyBeatsEveryUnseenOneThatHadEndedAsItBegan(t *testing.T) {
	long.Test(t)
	inVirtualTime(t, func(t testing.TB) {
		w, owner, heir := twoHeirs(t)
		for turn, pair := range [][2]*localmesh.Router{{heir, owner}, {owner, heir}, {owner, heir}, {owner, heir}, {heir, owner}} {
			host := w.run(pair[0], "rekey", "essays")
			if later, earlier := w.knownClaim(pair[0], host), w.knownClaim(pair[1], host); !later.Beats(&earlier) {
				t.Errorf("rekey %d has lost", turn)
			}
		}
	})
}

func TestRekeysAtOnceOnOneRouterSucceedAndSpoilNoLaterOne(t *testing.T) {
	long.Test(t)
	inVirtualTime(t, func(t testing.TB) {
		w, owner, heir := twoHeirs(t)
		for _, atOnce := range []int{4, 8} {
			ended := make(chan error)
			for range atOnce {
				go func() {
					_, err := owner.Wick(w.ctx, "rekey", "essays")
					ended <- err
				}()
			}
			for range atOnce {
				if err := <-ended; err != nil {
					t.Error(err)
				}
			}
			host := w.run(heir, "rekey", "essays")
			if later, earlier := w.knownClaim(heir, host), w.knownClaim(owner, host); !later.Beats(&earlier) {
				t.Errorf("a rekey has lost to %d that had ended as it began", atOnce)
			}
		}
	})
}

// Every command here has one clock. So the witnesses stand for the true time, and each machine is off by the opposite.
func TestARekeyIsDatedWithinItsRunIfItsWitnessesAreRight(t *testing.T) {
	long.Test(t)
	t.Parallel()
	inVirtualTimeAs(t, "a clock that is a little off is waited out", func(t testing.TB) {
		const off = 20 * time.Second
		w, owner, heir := twoHeirs(t)
		for _, ahead := range []time.Duration{-off, off} {
			w.besideAWitness(heir, w.mesh[3], ahead)
			host := w.run(owner, "rekey", "essays")
			began := time.Now()
			if w.run(heir, "rekey", "essays"); time.Since(began) < off {
				t.Error("it has signed after", time.Since(began))
			}
			if later, earlier := w.knownClaim(heir, host), w.knownClaim(owner, host); !later.Beats(&earlier) {
				t.Errorf("the later rekey has lost beside a witness that is %v ahead", ahead)
			}
		}
	})
	inVirtualTimeAs(t, "a clock that is far ahead spoils no later rekey", func(t testing.TB) {
		w, owner, heir := twoHeirs(t)
		w.besideAWitness(heir, w.mesh[3], -time.Hour)
		host := w.run(owner, "rekey", "essays") // which is an hour later by that witness
		w.fails(heir, "exit status 4", "rekey", "essays")
		if later, earlier := w.knownClaim(owner, host), w.knownClaim(heir, host); !later.Beats(&earlier) {
			t.Error("the claim is dated by the clock that is ahead")
		}
	})
}

// rekeyBesideASlowWitness fails if an heir's rekey loses to the owner's from before.
func rekeyBesideASlowWitness(t testing.TB, rekey func(*world, *localmesh.Router)) error {
	w, owner, heir := twoHeirs(t)
	w.besideAWitness(heir, w.mesh[3], -time.Hour)
	host := w.run(owner, "rekey", "essays")
	rekey(w, heir)
	if later, earlier := w.knownClaim(heir, host), w.knownClaim(owner, host); !later.Beats(&earlier) {
		return errors.New("the later rekey has lost")
	}
	return nil
}

func TestAMembersWordOverrulesASlowWitness(t *testing.T) {
	long.Test(t)
	inVirtualTime(t, func(t testing.TB) {
		if err := rekeyBesideASlowWitness(t, func(w *world, heir *localmesh.Router) {
			w.fails(heir, "--clock-is-right", "rekey", "essays")
			w.run(heir, "rekey", "essays", "--clock-is-right")
		}); err != nil {
			t.Error(err)
		}
	})
}

func TestASlowWitnessMakesNoRekeyLose(t *testing.T) {
	inVirtualTime(t, func(t testing.TB) {
		knownbug.Expect(t, "slow-witnesses-fail-a-rekey", rekeyBesideASlowWitness(t, func(w *world, heir *localmesh.Router) {
			w.fails(heir, "exit status 4", "rekey", "essays")
		}))
	})
}

func TestARouterGivesOutNoLinkToASiteThatItDoesNotServe(t *testing.T) {
	inVirtualTime(t, func(t testing.TB) {
		w, owner, heir := newPair(t)
		w.run(owner, "claim", "essays")
		w.copyBlocks(owner, heir)
		w.run(heir, "rekey", "essays")
		w.shows(owner, "status", "superseded")
		w.fails(owner, "would open nothing", "link", "add", "essays", "ada")
		w.run(heir, "link", "add", "essays", "ada")
		w.run(heir, "site", "give-up", "essays")
		w.fails(heir, "would open nothing", "link", "add", "essays", "ben")
	})
}

func TestAnUnlistingBeforeTheCatchUpTakesNoSiteBack(t *testing.T) {
	long.Test(t)
	inVirtualTime(t, func(t testing.TB) {
		w := newWorld(t, 3, [][2]int{{0, 1}, {1, 2}})
		old, heir := w.mesh[0], w.mesh[2]
		w.run(old, "claim", "essays", "--public")
		w.copyBlocks(old, heir)
		old.Kill()
		host := w.run(heir, "rekey", "essays", "--unlisted")
		moved := w.knownClaim(heir, host)
		w.fails(old, "exit status 3", "claim", "essays", "--unlisted")
		w.check(old.Start(w.ctx))
		if time.Sleep(time.Minute); w.knownClaim(heir, host) != moved || !w.status(old).Blocks[0].Superseded {
			t.Error("the old router has the site again")
		}
	})
}

func TestOneOfTwoRivalsServesThoughTheEarlierMadeNewLinks(t *testing.T) {
	long.Test(t)
	inVirtualTime(t, func(t testing.TB) {
		w, owner, heir := twoHeirs(t)
		w.run(owner, "rekey", "essays", "--new-links")
		w.run(heir, "rekey", "essays")
		w.check(localmesh.Befriend(w.ctx, w.mesh[1], w.mesh[3]))
		time.Sleep(time.Minute)
		_, err := heir.Wick(w.ctx, "claim", "essays")
		w.check(owner.AwaitReachable(w.ctx, w.run(owner, "rekey", "essays"))) // the remedy
		knownbug.Expect(t, "rival-rekeys-both-lose", err)
	})
}

// unlistTwice has a site unlisted on its stopped router, and then on one from an earlier backup. It fails if that takes the site over.
func unlistTwice(t testing.TB, again func(w *world, friend, copied *localmesh.Router)) error {
	w := newWorld(t, 3, [][2]int{{0, 1}, {1, 2}})
	owner, copied := w.mesh[0], w.mesh[2]
	w.run(owner, "claim", "essays", "--public")
	backup := t.TempDir() + "/sites.age"
	w.run(owner, "backup", backup, "--key-file", backup+".key")
	w.run(copied, "restore", backup, "--key-file", backup+".key")
	w.run(copied, "site", "resume", "essays")
	copied.Kill()
	owner.Kill()
	w.fails(owner, "exit status 3", "claim", "essays", "--unlisted")
	w.check(owner.Start(w.ctx))
	w.run(owner, "claim", "essays")
	again(w, w.mesh[1], copied)
	if time.Sleep(40 * time.Second); w.status(owner).Blocks[0].Superseded {
		return errors.New("the router from the backup has taken the site over")
	}
	return nil
}

func TestAnUnlistingWaitsForAFriendThatIsLate(t *testing.T) {
	long.Test(t)
	inVirtualTime(t, func(t testing.TB) {
		if err := unlistTwice(t, func(w *world, friend, copied *localmesh.Router) {
			friend.Kill()
			w.check(copied.Start(w.ctx))
			defer w.startAfter(friend, 8*time.Second)()
			w.fails(copied, "exit status 1", "claim", "essays", "--unlisted")
		}); err != nil {
			t.Error(err)
		}
	})
}

// startAfter returns a function that waits for the start.
func (w *world) startAfter(r *localmesh.Router, wait time.Duration) (await func()) {
	started := make(chan error, 1)
	time.AfterFunc(wait, func() { started <- r.Start(w.ctx) })
	return func() { w.check(<-started) }
}

func TestTheSecondOfTwoUnlistingsWithoutNewsTakesNoSiteBack(t *testing.T) {
	long.Test(t)
	inVirtualTime(t, func(t testing.TB) {
		if err := unlistTwice(t, func(w *world, _, copied *localmesh.Router) {
			for _, listing := range []string{"--unlisted", "--public", "--unlisted"} {
				w.fails(copied, "exit status 3", "claim", "essays", listing)
			}
			w.check(copied.Start(w.ctx))
			w.shows(copied, "site list", "superseded")
		}); err != nil {
			t.Error(err)
		}
	})
}

func TestABackupOfAnUnlistingWithoutNewsTakesNoSiteBack(t *testing.T) {
	long.Test(t)
	inVirtualTime(t, func(t testing.TB) {
		if err := unlistTwice(t, func(w *world, friend, copied *localmesh.Router) {
			for _, listing := range []string{"--unlisted", "--public", "--unlisted"} {
				w.fails(copied, "exit status 3", "claim", "essays", listing)
			}
			backup := t.TempDir() + "/later.age"
			w.run(copied, "backup", backup, "--key-file", backup+".key")
			friend.Kill()
			w.run(friend, "restore", backup, "--key-file", backup+".key")
			w.check(friend.Start(w.ctx))
			w.shows(friend, "site list", "superseded")
		}); err != nil {
			t.Error(err)
		}
	})
}

func TestAnUnlistingWithoutNewsSaysThatItCouldLose(t *testing.T) {
	inVirtualTime(t, func(t testing.TB) {
		w := newWorld(t, 2, [][2]int{{0, 1}})
		owner, friend := w.mesh[0], w.mesh[1]
		w.run(owner, "claim", "essays", "--public")
		friend.Kill()
		time.Sleep(15 * time.Second)
		defer w.startAfter(friend, 40*time.Second)()
		w.fails(owner, "exit status 4", "claim", "essays", "--unlisted", "--wait", "2m")
		w.run(owner, "claim", "essays", "--unlisted")
	})
}
