# Arbiters that answer

**Problem.** In 0.7.0, having had routes to most [arbiters](arbiters.md) for 3 s stood in for having their records. An independent test, by a model, broke that in three ways on real routers:
[a friend that is catching up](bugs/returning-friend-holds-back-the-news.md), [a healed split](bugs/healed-split-serves-before-the-news.md) and [a paused machine](bugs/paused-machine-does-not-catch-up.md).
The model of second routers had missed it, since its records always spread in 0.9 s. With slow and withheld records, 20 of 2,000 stories from seed 31,000,000 gave a reader an earlier version after a later one.

**Decision.** Holders ask their arbiters about a list of addresses, and a follower serves only under a lease. [The manual](../docs/protocol/holders.md#arbiters) has the rule.

## Options

| Option | Result |
| --- | --- |
| A digest of all claims | A prototype passed the three scripts. But lone followers could serve for 62% of the time at 11 new claims a second, and under 5% at 32, and each paid about 3 kB a second, which is 8 GB a month |
| Routes wait for records | Not built. An old route says nothing of a new record |
| No arbiters | Not built. Each edit would wait while a laptop sleeps |
| Ask only for the signpost, and move that for each revocation | Not built. One revocation would stop an absent follower for all readers, although the notice alone tells it all that it needs |
| Ask for the signpost and the next [tally](revoking.md) of revocations | Not built. The tally and the link's own notice travel apart, so a follower can have the count without the link, and it cannot tell that from a link that it never knew |
| **Ask for the signpost and every notice that the follower listens for** | Built. No flood touches it, it needs no new record, and it also covers withdrawn folders |

## The length of a lease

The prototype's lease was 3 s, since each edit past an absent follower waited for one. A short lease needs many questions.
So a door remembers when the last lease under a follower's token ends, and the first holder waits only for that. A follower that is asleep has none, which is the usual case. The lease can then be 10 s.

| Measured with 15 arbiters among 18 routers, in ten virtual minutes | Time with a lease | GB a month on the follower's line |
| --- | --- | --- |
| An ordinary line | 100% | 0.69 |
| 300 ms more each way | 100% | 0.58 |
| 4% loss | 100% | 0.80 |
| Both | 100% | [1.58](bugs/asking-can-cost-over-a-gigabyte.md) |

That counts both directions with IPv6 headers, less an idle period of the same length. Idle periods differed by up to 0.3 GB, so the figures are no more exact than that. With 40 new claims a second, a follower among 8 routers had a lease all the time.

## What it costs

- A follower that runs, but cannot hear its first holder, holds an edit or a revocation up for as long as its lease lasts. That is up to 10.5 s, where it was 3.
- After a first holder's start, a signpost from before stands for new edits after 16 s, where it was 13.
- A follower publishes past another, without the first holder, after 20 s, where it was 13.
- Doors and followers of 0.7.0 cannot give the evidence. Sites wait, and the status says why. A follower that has not been met since the first holder's upgrade was at first taken to ask, [which was wrong](bugs/upgraded-first-forgets-its-old-follower.md).
  A door shows its age by its answer, so it needs no bit in its beacon. Followers do not yet prefer arbiters that can answer.
- An arbiter learns a lasting token, the direction of a guard, which throwaway addresses belong together, and their number to within a factor of two. One that also reads the site could match a signpost to an edit by its time.
  The guard learns the list of arbiters, and when its guest is apart from the other holder. Visitors cause no question, unless one is the first on a new leg. All this is from reading, since the simulator has no followers.

Leak study B was repeated with this change and [the new catch-ups](catching-up-again.md). Observers named 5.05% of owners by fetching, or 6.34% with the leg's width, and 3.85% of readers, and linked 11.39% of blocks. [0.7.0 had](leaks-0.7.md) 5.1%, 6.3%, 3.9% and 11.4%.
In the simulator's `islands-600`, no route looped, no page failed between joined routers, and the slowest 1% of those in the 15 s after the heal took 4.8 s. Study O was stopped unfinished.
Beside six routers of 0.7.0, two of this release kept a site in step. Each then waited for the other when that was off, and said why, and `wick confirm` let the first go on.

## Wrong guesses

- **Publishing among followers could go.** It was deleted, and three tests of availability then failed: with two followers, a first holder that failed just after an edit left that page refused until it returned. It came back as `replica/outrun.go`.
  Its tie-break by rank assumed that two notices cross in time. Now whoever hears of a rival gives way, and followers that meet take turns. Two that do not meet, and give theirs at once, both stop until the first holder returns.
- **A follower had to stop when its meeting ended.** Each orderly stop of the first holder would then have left a gap until the arbiters had answered. The lease from a ping now outlasts its meeting, and the first holder waits for that too.
- **A follower had to give up earlier versions whenever its lease lapsed,** in case another had outrun it. A new leg makes it lapse for a moment, so pages whose bytes were lost with the first holder gave 503. The audit's plan `followers` then failed a run. It now gives them up only if a ping ends the lapse, since arbiters would have told it.
- **The bytes on a long and lossy line came from asking further arbiters.** A count showed the same 856 questions on either line.

## The model

It now draws slow and withheld records, slow questions, pauses with stopped clocks, revocations, rekeys that keep all followers, `wick confirm`, and seven followers. Two new invariants are **shut** and **served**.
Random stories found each of these planted faults: agreement that is not asked for (seed 3), a revocation that does not wait (6), a follower that stops asking (29), and leases that are not waited for (102).
Seven followers showed [a real bug](bugs/many-followers-wait-for-each-mark.md) at once. The model still lacks retirements, and doors that restart or lie.

The stories of three older planted bugs no longer showed them. One got a new story, and two now also switch off the new rule that hides them. 3,000 random stories found neither the first of those nor the one about vouched followers, so that rule may be spare.
