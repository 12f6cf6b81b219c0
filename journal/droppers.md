# Getting round routers that swallow flows

**Partly gone:** all that is from 0.1.

**Problem.** A router that advertises honestly and drops traffic is invisible to routing. The first trial (e5adcae) put 5% of them among 200
routers, and 42% of fetches missed a 30 s deadline. Three things were wrong:

- A router that passed a leg's keepalives and swallowed its branches killed the leg for good, and second legs had no keepalives at all.
- A varied path added at most 8 to each friend's metric, about one link's cost, so it seldom left the best one.
- An owner whose guard had died and whose standby was hostile never drew another.

Each row adds to the one before. They are failed fetches with 5% hostile routers, over one run each.

| Step | Mesh | Transit droppers | Black holes |
| --- | --- | --- | --- |
| As first built | 200 routers, 60 s, deadline 30 s | 42% | 51% |
| The door tests a silent leg with an echo; legs and readers stray along any feasible friend | The same | 31% | 47% |
| The same code | 200 routers, 240 s, deadline 60 s | 0.9% | 28% |
| An owner with no guard left to trust draws another (580ee60) | The same | 0.7% | 24% |
| Readers race every 3 s, mostly by detours (401faa3) | 1,000 routers, 180 s, deadline 60 s | 4.8% | 20% |
| The guard names a troubled tether, and the owner tests that block next (9a8fc86) | The same | 3.0% | 7.8% |
| A straying second leg starts at any friend (ef9e484) | The same | 0.3% | 6.3% |

Other changes to hiding landed between the rows, except between the last two, so the gains are not those of each step alone.

Counting failures by block found each next step. They were nearly never spread over readers. They were whole blocks, whose four second legs all left
the guard through one dropper: 10% of router-to-door pairs had no feasible path without one, and 23% with black holes. So more heralds do
not help, and another guard or first hop does.

**Limits kept for hiding.** Each new path of a first leg is a new sample for observers. So a first leg strays on a budget and never starts at
an infeasible friend, and an echo cannot condemn a leg that still carries answers, or readers could move a leg by crowding it.

**Not built: friends that test each other.** Each router would ping doors through each friend, and avoid a friend that loses nearly all. That
would take a black hole out of routing altogether. But doors are free to mint, so one member with dead doors could get honest friends
shunned all over the mesh. It would also let traffic move metrics.

**Floods of hellos.** Three routers sending 6,000 false hellos a second filled one owner's leg, and 17 of 347 fetches failed. A herald now
keeps at most 128 unanswered sessions of a block from each friend (401faa3). None failed, and the longest queue fell from 14 MiB to 47 KiB.

**Not solved.** With two holders, a copy of a hello can reach the holder that takes early data after the other has served the original.
Neither can know of the other's session. It happened to 2 fetches in 3,000 beside 50 replaying routers.

## Dropping guards, and lures

With the best connected of 40 routers as a black hole, a change of random draws took one trial from under a tenth of fetches
failing to 28 of 265. Eight more seeds showed 0 to 71 failures each, nearly all for one or two owners.

| Tried | Failed, eight seeds of black holes together (of 1,868) |
| --- | --- |
| Readers remember a detour that won | 167 |
| And a rescue guard is drawn close by, behind another first hop | 126 |
| And second legs may take detours (not kept) | 127 |
| The rescue guard, and an owner tests its block when sessions stop coming | 77 |

The guess behind the third row was wrong: the dropper was the guard itself, and the owner's tests were too rare and were
skipped while any one herald was down.

## A black hole next door

With 5% black holes, 1.9% of 21,042 fetches on eight graphs of 1,000 routers still failed. This time they were counted by reader as well:

| Failed fetches | Share |
| --- | --- |
| The owner served others meanwhile, and the reader is a black hole's friend | 59% |
| The owner served nobody, and is a black hole's friend | 22% |
| All others | 19% |

So the cause was nearly always the first hop. A black hole is its friends' best hop to almost every door, and it swallowed their detours and their new guards' legs alike.
One owner drew a guard every 4 s for the whole run.

A model then walked the real tables of three of those runs, for readers whose direct flow is swallowed (half of all). It assumes that four tethers in five work.

| Each further attempt | Works | Fetches that 9 miss | That 40 miss |
| --- | --- | --- | --- |
| Direct, with `stray` | 13% | 30% | 25% |
| The same from any friend, feasible or not | 18% | 19% | 9.2% |
| A detour by any door, as before | 13% | 19% | 4.1% |
| By a door that is probably near | 13% | 21% | 6.5% |
| By two doors | 9% | 24% | 4.0% |
| A friend first, then a door whose best hop it is | 17% | 14% | 2.8% |
| **A friend first, then a door for which it is feasible** | 16% | 14% | 1.6% |

Near doors were the wrong guess: they are near the black hole too. An infeasible first hop would show that friend who is reading.

| Step, on five graphs (the last three rows on four of them) | Failed | Slowest 5% |
| --- | --- | --- |
| Before | 2.6% | 38 s |
| Later detours take a friend first, and replace most direct strays | 1.1% | 26 s |
| A straying second leg waits about three round trips, not 6 s | 0.9% | 23 s |
| A rescue guard lies behind the least tried friend, however far | 0.6% | 23 s |
| With the readers' retry budget, which came in meanwhile | 2.1% | 31 s |
| That budget's burst doubled | 1.0% | 23 s |
| And a race that is won quickly refunds its stream's retries | 0.8% | 23 s |

Four other graphs, which none of this was tuned on, with `--seed` 9 to 12 in the [usual recipe](figures/reports/hostile.txt). The new code has that period's other changes too.

| 5% of routers | Failed, before | Now | Slowest 1%, before | Now |
| --- | --- | --- | --- | --- |
| `black-hole` | 1.70% | 0.61% | Never | 50 s |
| `drop-transit` | 0.02% | 0 | 16.7 s | 12.6 s |
| `deaf` (seeds 2 and 9 to 11) | 0.36% | 0.36% | 30 s | 35 s |
| `drop-herald` (the same) | 0.57% | 1.2% | | |

Hiding was measured on `generate --routers 500 --seed 21`, with `leaks --observers 5,20 --owners 500 --largest 2 --length 3m --probe 8 --self-test 10m`. At 5%, traffic
named 5.4% before and after. With `--open-doors --mute` it named 7.4% (6.3 to 8.8) and 8.0% (6.7 to 9.4), and flows 1.7% and 1.5%.

**Left.**

- One attempt in six works, so a reader beside a black hole still waits tens of seconds. More attempts would feed an overload. Reusing a good door for other blocks
  would tell that door what one reader reads.
- A second leg that a deaf router stalls is found only by its own keepalive, minutes later, since the herald's word cannot get through. That keepalive now waits 15 s, not 6.
- The `drop-herald` failures are a few blocks whose four heralds are all hostile, which is the luck of the draw: two busy blocks now, and one before. No session arrives to
  prompt a test, and an owner of many blocks seldom tests any one.

## An owner that is away for a whole run

Beside one deaf router, or three black holes, one busy owner of 60 sometimes served nobody for 70 s. The guess was that the dropper stretched the waits that follow a slow mesh.
It did not: no line in the traces was slow. Logging every leg, test and draw in the simulator showed two causes.

**A convicted guard counted as working.** One owner's guard was the black hole, and its standby lay behind it. A test convicted the guard 20 s in, and the standby's leg was spoiled 7 s later.
The guard still answered keepalives, so the owner went back to it, and drew no other until a second test convicted it again at 47 s. In 8c705fd a doubted guard counted as out of reach,
and the draw came at 31 s. **We took that back.** Doubt lasts ten minutes and slowness is remembered for two. So after a slow spell in an honest mesh, 120 owners drew 106 guards that they did not
need, for the small gain below.

| Failed fetches | Routers, `--duration`, graph seed | Seeds | Without | With 8c705fd |
| --- | --- | --- | --- | --- |
| `black-hole`, 5% | 60, 40s, 21 | 1 to 24 | 221 | 194 |
| The same, `--ideal` | 60, 80s, 22 | 1 to 32 | 464 | 371 |
| The same | 100, 60s, 23 | 1 to 24 | 793 | 738 |
| `drop-transit`, 5%, `--ideal` | The same | The same | 123 | 101 |
| `drop-guard`, likewise | The same | The same | 3 | 3 |
| `deaf`, likewise | The same | The same | 1,314 | 1,322 |
| `deaf`, one router | 60, 40s, 21 | 1 to 24 | 359 | 359 |

Each graph is from `generate --deadline 30s --churn 10 --load 3`, and each run has `--warmup 20s`. A row of 100 routers has 27,983 fetches. The gain is small and comes from a few
seeds, and others get worse. The traced run went from 88 failures to 67: its next guard lost every test too. `sim workloads/medium.json.gz` gives the same report as before.

**Only a keepalive finds a stalled first leg. Not solved.** A deaf router stalls legs without closing them. The guard doubts the leg within 5 s, but its word would have to cross that leg.
The owner's next keepalive is a Poisson draw of 20 s on average, and waits 15 s, and the standby takes over 1.5 s later. So the outage has a median of 30 s, and lasts over 70 s one time in 14.
In four traced runs the owner moved after 17, 32, 32 and 41 s, in two of them only because a failure broke the leg.

An owner also tests itself when sessions stop coming, but a trial's load starts with the misdeed, so none had come. One periodic test that fell in the outage was skipped as unfair, and a skipped test is not made up.

| Tried, one deaf router, seeds 1 to 24 | Failed | Why it was not kept |
| --- | --- | --- |
| Nothing | 359 | |
| A standby that takes over from a silent guard sends a keepalive at once | 369 | No gain |
| `--keepalive 5s` | 183 | Four times the keepalives on every first leg of a healthy mesh, and their effect on hiding was not measured |

**Bounded gaps (a3c4bde), taken back (9bd5761).** A gap drawn evenly up to twice its mean cuts the tail off. The hostile graphs are those above, with seeds 1 to 24. The last column counts the guards
that 720 honest routers drew when all stalled for 30 s.

| Mean gap on first legs | Wait | On second legs | One deaf router: failed of 10,269 | 5% deaf: of 27,983 | Guards drawn in a stall |
| --- | --- | --- | --- | --- | --- |
| **20 s, Poisson** | **15 s** | **5 minutes** | 370 | 1,339 | 227 |
| 20 s | 15 s | 5 minutes | 375 | 1,391 | 288 |
| 15 s | 18 s | 5 minutes | 303 | 1,352 | 283 |
| 10 s (a3c4bde) | 15 s | 5 minutes | 282 | 1,142 | 917 |
| 10 s | 30 s | 5 minutes | | | 0 |
| 7.5 s | 15 s | 5 minutes | 243 | 1,146 | |
| The same, with 8c705fd again | 15 s | 5 minutes | 243 | 1,163 | |
| 7.5 s | 15 s | 1 minute | 157 | 769 | |
| 7.5 s | 15 s | 30 s | 168 | 470 | |

A stalled mesh and a deaf friend look the same from a leg, so whatever finds the second sooner draws more guards in the first, and each is a sample for observers. We had not measured that
when we chose 10 s. Observers that swallow keepalives also named a few more owners with it (8.0% against 7.6%). What stays is that a working leg gets twice as long in turmoil.

We also expected more gain. Counting by owner showed that most failures are of blocks that are away for most of the run, and the last two rows point at their second legs. A keepalive has 492 bytes, and
100,000 second legs are already most of the idle traffic in a small mesh with a full table, so those rows would multiply it by five and ten. They would also put far more legs at risk of timing out in an overload.

Not built: a pace that depends on how many legs a guard has, or keepalives on all its legs once one stalls. Either would let heralds sort blocks by guard.
Nor a neighbour that tests whether its friend reads: a hostile one would read just that.

## Two fetches in 2,700

The lab's two-machine test lost a fetch now and then. The same workload in the simulator did so in 2 of 2,700 seeds, and the traces showed two causes (both mended in a1785ac):

- A broken download had to get back to its own holder, of two. All hellos of a race skipped the same number of tethers, and that number went 1, 3, 6, 10, so one tether of three was not tried for 18 s.
- One door in seven got past a forger. Another stream found it, but the waiting one would have borrowed it only at its next race, 3 s later.

The same seeds now lose none, and the slowest first byte is over 9 s in 7 where it was in 13. Beside 5% black holes it made no difference (799 failed against 785).

## Hostile entries

With 15 of 300 routers playing `drop-entry`, 72 of 2,742 pages failed, nearly all at about ten readers (commit 184021b). The 15 ran a third of the doors, and those readers had no honest one among their entries.

| A reader that keeps failing | Failed |
| --- | --- |
| Uses up to three entries behind its first friend | 72 |
| Up to five | 51 |
| Three, and after six failed hellos also the reserve behind its second friend | 17 |

The last lets any site move a reader's hellos to a second friend, by not answering. What that leaks was not measured.
