package holders

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"lanternwick.org/wick/internal/access/control"
	"lanternwick.org/wick/internal/core/edition"
	"lanternwick.org/wick/internal/harness/knownbug"
	"lanternwick.org/wick/internal/harness/long"
	"lanternwick.org/wick/internal/member/home"
	"lanternwick.org/wick/internal/router/replica"
)

const allDoors = 1<<meshDoors - 1

// part splits the mesh between a first holder, which keeps the doors whose bits are set, and a follower, which keeps the others.
func part(first, follower *holder, doors uint32) {
	first.m.setSplit(true)
	follower.silent.Store(true)
	first.lostDoors.Store(allDoors &^ doors)
	follower.lostDoors.Store(doors)
}

// versions returns what the readers of each holder get, once the first has been edited in a split.
func versions(first, follower *holder) (got []string) {
	first.put("later")
	time.Sleep(time.Minute)
	for _, h := range []*holder{first, follower} {
		if text := h.shows("a.txt"); h.takesVisitors() && text != "" {
			got = append(got, text)
		}
	}
	return got
}

func inStepPair(t *testing.T) (first, second *holder) {
	first = newFirst(t)
	second = first.invite()
	second.serves("one")
	time.Sleep(5 * time.Second)
	return first, second
}

func TestJustTheSideWithMostArbitersServes(t *testing.T) {
	for doors, want := range map[uint32]string{0b1111_0011: "later", 0b0000_0101: "later", 0b0000_1111: "later", 0b1111_0000: "one", 0b1111_1100: "one"} {
		play(t, func(t *testing.T) {
			first, second := inStepPair(t)
			part(first, second, doors)
			if got := versions(first, second); !slices.Equal(got, []string{want}) {
				t.Errorf("when the first holder has the doors %08b, readers get %q", doors, got)
			}
			held, f := first.Followers(first.alive)[0].HoldsBack, second.describe()
			if outvoted := want == "later"; held == outvoted || f.Serving == outvoted || strings.Contains(f.Problem, "steadiest") != outvoted {
				t.Errorf("with the doors %08b, the first holder says that it is held back: %v, and the follower says %+v", doors, held, f)
			}
		})
	}
}

// The follower names other arbiters, and the mesh splits between the two lists at any moment of that. Either holder may crash.
func TestNoSplitDuringAChangeOfArbitersYieldsTwoVersions(t *testing.T) {
	long.Test(t)
	const old, next = 0b0000_0111, 0b0011_1000
	chance := rand.New(rand.NewPCG(1, 1))
	for after := time.Duration(0); after < 1500*time.Millisecond; after += 75 * time.Millisecond {
		for _, firsts := range []uint32{old, next} {
			play(t, func(t *testing.T) {
				first, second := inStepPair(t)
				second.lostDoors.Store(old)
				second.confirm()
				time.Sleep(after)
				part(first, second, firsts)
				if crash := chance.IntN(4); crash < 2 {
					h := []*holder{first, second}[crash]
					h.stop()
					h.start()
				}
				got := versions(first, second)
				if len(got) > 1 || after > time.Second && len(got) == 0 {
					t.Errorf("after %v, when the first holder has the doors %08b, readers get %q", after, firsts, got)
				}
			})
		}
	}
}

// The first holder's disk is from before the follower named other arbiters, and the mesh splits between the two lists.
func TestAnOldDisksArbitersYieldNoSecondVersion(t *testing.T) {
	const old = 0b0000_0111
	play(t, func(t *testing.T) {
		first, second := inStepPair(t)
		disk := first.onDisk()
		second.lostDoors.Store(old)
		second.confirm()
		time.Sleep(5 * time.Second)
		first.stop()
		first.stored = stored{edition: disk.edition, putBack: true}
		part(first, second, old)
		if got := versions(first.start(), second); !slices.Equal(got, []string{"one"}) {
			t.Errorf("readers get %q", got)
		}
	})
}

func TestAnUpgradedFirstHolderPublishesNothingPastAFollowerThatItHasYetToMeet(t *testing.T) {
	play(t, func(t *testing.T) {
		first, second := inStepPair(t)
		second.stop()
		first.onDisk()
		first.stop()
		old := must(first.Load())
		notes := replica.NotesOf(&old)
		notes.TellsOlder = false // as release 0.7.0 has stored them
		notes.Keep(&old)
		first.stored = stored{edition: old.AppendUpdate(nil, &edition.Holder{})}
		first.start().put("later")
		time.Sleep(time.Minute)
		if f := first.Followers(first.alive)[0]; first.shows("a.txt") == "later" || f.Obstacle != control.FollowerTooOld {
			t.Errorf("it shows %q, and says %+v", first.shows("a.txt"), f)
		}
		second.start().serves("later")
		second.stop()
		first.put("the last")
		if time.Sleep(time.Minute); first.shows("a.txt") != "the last" {
			t.Error("it still waits for the follower, once that has shown its release")
		}
	})
}

// The follower has moved to two doors that have joined since the disk was copied, and a split keeps just those from the first holder.
func TestArbitersThatAreNewerThanAnOldDiskYieldNoSecondVersion(t *testing.T) {
	const newer = 0b0001_1000
	for _, noticed := range []bool{true, false} {
		play(t, func(t *testing.T) {
			first, second := inStepPair(t)
			disk := first.onDisk()
			for _, lost := range []uint32{0b0000_0001, 0b0000_0011} {
				second.lostDoors.Store(lost)
				time.Sleep(time.Minute)
			}
			first.stop()
			first.stored = stored{edition: disk.edition, putBack: noticed}
			first.strangeDoors.Store(newer)
			part(first, second, allDoors&^newer)
			if got := versions(first.start(), second); !slices.Equal(got, []string{"one"}) {
				t.Errorf("readers get %q", got)
			}
			if f := first.Followers(first.alive)[0]; !f.HoldsBack || f.Obstacle != control.ArbitersUnknown {
				t.Errorf("the first holder says %+v", f)
			}
		})
	}
}

// The folder has the files of the third holder, which a later signpost has stopped. Its own would displace that one in half of the plays.
func TestAnOldDiskThatLacksTheLastSignpostFreesNoFollower(t *testing.T) {
	long.Test(t)
	for round := range 16 {
		play(t, func(t *testing.T) {
			first := newFirst(t)
			disk := first.onDisk() // which has no arbiters
			second, third := first.invite(), first.invite()
			second.serves("one")
			if third.serves("one"); round%2 == 0 {
				disk = first.onDisk()
			}
			first.put("the second")
			third.serves("the second")
			time.Sleep(time.Minute)
			third.stop()
			records := maps.Clone(first.m.posts)
			first.put("the last of all")
			second.serves("the last of all")
			first.stop()
			second.stop()
			first.put("the second")
			records, first.m.posts = first.m.posts, records // its side of a split has only the earlier ones
			first.lostDoors.Store(allDoors)
			first.putBack(disk).start()
			time.Sleep(time.Minute)
			first.stop()
			for at, record := range records {
				if had := first.m.posts[at]; record.Beats(&had) {
					first.m.posts[at] = record
				}
			}
			third.start().waits()
		})
	}
}

// No friend gives the snapshot away. The follower has moved one seat, and the mesh splits between the two lists.
func TestASnapshotsArbitersYieldNoSecondVersion(t *testing.T) {
	play(t, func(t *testing.T) {
		first, second := inStepPair(t)
		disk := first.onDisk()
		second.lostDoors.Store(0b0000_0001)
		time.Sleep(time.Minute)
		first.stop()
		first.stored = disk
		part(first, second, 0b0000_0011)
		if got := versions(first.start(), second); !slices.Equal(got, []string{"one"}) {
			t.Errorf("readers get %q", got)
		}
	})
}

func TestArbitersThatHaveGoneForGoodAreReplacedOnceEitherMemberConfirms(t *testing.T) {
	long.Test(t)
	const gone = 0b0000_0111
	for name, overrule := range map[string]func(t *testing.T, first, second *holder){
		"the follower, while it is in step": func(t *testing.T, _, second *holder) {
			dayAfter := second.view()
			if dayAfter.At(time.Now().Add(24 * time.Hour)); !dayAfter.AsFollower().HasLostArbiters() || second.describe().Problem != "" || !second.confirm() {
				t.Error("its status would not ask after a day, or asks now, or it has nothing to confirm")
			}
		},
		"the follower, while it is alone": func(_ *testing.T, first, second *holder) {
			first.stop()
			time.Sleep(time.Minute)
			second.confirm()
			second.stop()
			second.start()
			first.start()
		},
		"the first holder": func(_ *testing.T, first, second *holder) {
			second.miss(first, "later")
			first.confirm()
			second.start()
		},
	} {
		t.Run(name, func(t *testing.T) {
			play(t, func(t *testing.T) {
				first, second := inStepPair(t)
				first.lostDoors.Store(gone)
				second.lostDoors.Store(gone)
				time.Sleep(time.Minute)
				first.stop()
				time.Sleep(longestLag)
				second.waits()
				first.start()
				time.Sleep(time.Minute)
				overrule(t, first, second)
				time.Sleep(time.Minute)
				first.put("the last")
				second.serves("the last")
				first.stop()
				second.serves("the last")
			})
		})
	}
}

// The snapshot has the earlier folder, and is beyond a split before anything could give it away.
func TestASnapshotInASplitYieldsNoSecondVersion(t *testing.T) {
	var breach error
	play(t, func(t *testing.T) {
		first, second := inStepPair(t)
		disk := first.onDisk()
		first.put("later")
		second.serves("later")
		first.stop()
		first.put("one")
		first.stored = disk
		part(first, second, 0)
		first.start()
		if time.Sleep(time.Minute); first.shows("a.txt") == "one" {
			breach = fmt.Errorf("it serves the earlier file, and the follower %q", second.shows("a.txt"))
		}
	})
	knownbug.Expect(t, "old-disk-in-a-split-passes-for-a-restart", breach)
}

func TestWhatWasPublishedByDayStaysSoAfterARestartAtNight(t *testing.T) {
	play(t, func(t *testing.T) {
		first, second := inStepPair(t)
		second.stop()
		first.put("later")
		time.Sleep(time.Minute)
		first.serves("later")
		first.stop()
		first.lostDoors.Store(allDoors)
		first.start()
		if time.Sleep(time.Minute); first.shows("a.txt") != "later" || first.Followers(first.alive)[0].HoldsBack {
			t.Error("it holds back what readers have had")
		}
		first.put("the last")
		if time.Sleep(time.Minute); first.shows("a.txt") != "" {
			t.Error("it shows a new edit without its arbiters")
		}
	})
}

func TestASignpostThatWentOutJustAfterASplitStopsNobody(t *testing.T) {
	play(t, func(t *testing.T) {
		first, second := inStepPair(t)
		second.stop()
		time.Sleep(time.Minute)
		part(first, second, 0)
		first.lostDoors.Store(0) // it has yet to notice
		first.unanswered.Store(true)
		time.AfterFunc(2*time.Second, func() { first.lostDoors.Store(allDoors) })
		if got := versions(first, second.start()); !slices.Equal(got, []string{"one"}) {
			t.Errorf("readers get %q", got)
		}
	})
}

func TestAFollowerPublishesNothingPastAnotherWhoseArbitersItLacks(t *testing.T) {
	play(t, func(t *testing.T) {
		first, second := inStepPair(t)
		third := first.invite()
		third.lostDoors.Store(0b0000_0111)
		third.serves("one")
		time.Sleep(5 * time.Second)
		third.stop()
		second.lostDoors.Store(0b1111_1000)
		first.edit("later")
		time.Sleep(2 * time.Second)
		first.stop()
		time.Sleep(time.Minute)
		if got := second.shows("a.txt"); got != "" {
			t.Errorf("it shows %q", got)
		}
		second.lostDoors.Store(0)
		second.serves("later")
	})
}

func TestAMemberCanOverruleTheArbitersOnEitherSide(t *testing.T) {
	play(t, func(t *testing.T) {
		first, second := inStepPair(t)
		part(first, second, 0)
		second.lostDoors.Store(allDoors)
		if got := versions(first, second); len(got) > 0 || !second.confirm() || !first.confirm() {
			t.Fatalf("readers get %q, or there is nothing to confirm", got)
		}
		second.serves("one")
		first.serves("later")

		// That lasts until they have met.
		first.m.setSplit(false)
		second.silent.Store(false)
		second.serves("later")
		time.Sleep(time.Minute)
		part(first, second, 0)
		second.lostDoors.Store(allDoors)
		first.put("the last")
		if time.Sleep(time.Minute); first.shows("a.txt") != "" || second.takesVisitors() {
			t.Error("a holder still goes on without the arbiters")
		}
	})
}

// The routes to its arbiters stay, as where the routers in between keep only the signpost back.
func TestAFollowerThatNoSignpostReachesServesNoOldFile(t *testing.T) {
	play(t, func(t *testing.T) {
		first, second, third := threeWithOneAway(t)
		third.withheld.Store(true)
		first.put("later")
		second.serves("later")
		first.stop()
		second.stop()
		third.start().servesOnly("later")
	})
}

func TestBothMembersAreToldWhenArbitersCannotAnswer(t *testing.T) {
	for want, hamper := range map[control.Obstacle]func(h *holder){
		control.ArbitersTooOld:   func(h *holder) { h.m.oldDoors.Store(true) },
		control.ArbitersDisagree: func(h *holder) { h.unanswered.Store(true) },
	} {
		play(t, func(t *testing.T) {
			first, second := inStepPair(t)
			hamper(first)
			hamper(second)
			first.stop()
			time.Sleep(time.Minute)
			if f := second.describe(); f.Serving || !strings.Contains(f.Problem, "steadiest") || strings.Contains(f.Problem, "release") != (want == control.ArbitersTooOld) {
				t.Errorf("with %s, the follower says %+v", want, f)
			}
			second.stop()
			first.start().put("later")
			time.Sleep(time.Minute)
			if f := first.Followers(first.alive)[0]; first.shows("a.txt") != "" || !f.HoldsBack || f.Obstacle != want || !first.confirm() {
				t.Errorf("with %s, the first holder says %+v, or has nothing to confirm", want, f)
			}
			first.serves("later")
		})
	}
}

// The bytes of the edit are lost with the first holder, and the arbiters take longer than the lease from the last ping.
func TestFollowersShowTheEarlierVersionAlsoAfterAGapBetweenLeases(t *testing.T) {
	play(t, func(t *testing.T) {
		first, second := inStepPair(t)
		third := first.invite()
		third.serves("one")
		first.noFiles.Store(true)
		first.edit("later")
		time.Sleep(2 * time.Second)
		for _, unanswered := range []bool{true, false} {
			second.unanswered.Store(unanswered)
			third.unanswered.Store(unanswered)
			first.stop()
			time.Sleep(10 * time.Second)
		}
		if got := second.shows("a.txt"); got != "one" {
			t.Errorf("it shows %q", got)
		}
	})
}

func TestAFollowerThatCannotStoreARevocationNeedsItsArbitersAndThenCountsAsWarned(t *testing.T) {
	play(t, func(t *testing.T) {
		first, second := inStepPair(t)
		isWarned := func() bool { return !first.Followers(first.alive)[0].Unwarned }
		second.readOnly.Store(true)
		must(0, first.Update(func(s *home.State) error {
			_, err := s.Blocks[0].AddReader("ben", home.Mesh{})
			s.Blocks[0].RemoveReader("ben")
			return err
		}))
		if isWarned() {
			t.Error("it counts as warned at once")
		}
		if time.Sleep(longestLag); !isWarned() || !second.takesVisitors() {
			t.Error("it does not count as warned, or does not serve")
		}
		second.unanswered.Store(true)
		if time.Sleep(longestLag); second.takesVisitors() {
			t.Error("it serves on the first holder's word alone")
		}
	})
}

func TestNoRevocationCountsAgainstAFollowerThatItsMemberHasHadServe(t *testing.T) {
	play(t, func(t *testing.T) {
		first, second := inStepPair(t)
		isWarnedAfterRevoking := func(reader string) bool {
			must(0, first.Update(func(s *home.State) error {
				_, err := s.Blocks[0].AddReader(reader, home.Mesh{})
				s.Blocks[0].RemoveReader(reader)
				return err
			}))
			first.Followers(first.alive)
			time.Sleep(time.Minute)
			return !first.Followers(first.alive)[0].Unwarned
		}
		first.stop()
		second.unanswered.Store(true)
		time.Sleep(time.Minute)
		second.confirm()
		second.stop()
		first.start().put("later") // for another signpost
		if time.Sleep(time.Minute); isWarnedAfterRevoking("ben") {
			t.Error("it counts as warned")
		}
		second.start().serves("later")
		second.stop()
		if !isWarnedAfterRevoking("cy") {
			t.Error("it does not count as warned, although it has been met since")
		}
	})
}

// stallingReader takes the start of an answer, and the rest only after something has happened.
type stallingReader struct {
	*httptest.ResponseRecorder
	meanwhile func()
}

func (r stallingReader) Write(p []byte) (int, error) {
	if r.Body.Len() == 0 {
		r.meanwhile()
	}
	return r.ResponseRecorder.Write(p)
}

func TestAnAnswerEndsWithItsFollowersLease(t *testing.T) {
	for _, returns := range []bool{false, true} {
		play(t, func(t *testing.T) {
			first, second := inStepPair(t)
			large := strings.Repeat("film", 1<<18)
			first.put(large)
			second.serves(large)
			var leasedAgain time.Time
			reader := stallingReader{httptest.NewRecorder(), func() {
				first.stop()
				second.unanswered.Store(true)
				time.Sleep(time.Minute)
				if leasedAgain = time.Now().Add(2 * time.Minute); returns {
					time.AfterFunc(time.Until(leasedAgain), func() { second.unanswered.Store(false) })
				}
			}}
			defer func() {
				cut, whole := recover() == any(http.ErrAbortHandler), reader.Body.String() == large
				if whole != returns || cut == returns || time.Now().Before(leasedAgain) {
					t.Errorf("with a new lease: %v, %d bytes arrive, %v before that is due, and the answer is cut: %v", returns, reader.Body.Len(), time.Until(leasedAgain), cut)
				}
			}()
			second.files.ServeHTTP(reader, httptest.NewRequest(http.MethodGet, "/a.txt", nil))
		})
	}
}
