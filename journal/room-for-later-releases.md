# Room for later releases

## Problem

Friends must have equal wire versions, and the version had risen four times by 0.6.0. Each time all members had to upgrade together.
The last rise protected only a few new fields in `leg.Wish` and in a session's `hello` and `reply`. Payload sections, routing and directory
messages and leg records already skipped unknown kinds. Tunnels, flow frames, beacons, fixed messages and session records did not.

## Options

| Option | Verdict |
| --- | --- |
| Two whole protocols side by side | Not built. Each router would keep and test both |
| A version in each hello or beacon | Not built. A friend could match its change to a restart, and name the owner or reader |
| Fields of variable length | Not built. A later release's messages would differ in length, and so mark its routers |
| Feature bits, spare bytes and skipped kinds | Chosen. [The protocol](../docs/protocol/later.md) lists them |

## Price

| Where | Before | After |
| --- | --- | --- |
| Each of a handshake's two messages | 25 bytes of terms | 25 |
| A record between friends, without day keys | 329 bytes | 330 |
| A record in memory or in a post | 329 | 393 |
| A block in `claims.db` | 819, five to a page | 1,024, four to a page |
| `Call`, `Knock` | | 32 more each |
| `Visit`, `Tether` | | 16 more each |
| The shortest hello | 400 | 412, with 4 bytes less for early data |

A leg pads a branch's header to a multiple of 256 bytes. With the shortest hello, a call still takes 768 and a visit 512, which it now fills exactly.
A call with two inner signatures takes 1,024, where it took 768.

## Wrong guesses

- Sending all 64 spare bytes of each beacon looked harmless. A newcomer's catch-up of 25,000 records then took 14.6 MB, over its test's limit of 13.
  Friends now send a count and leave out the last zeros. Every router sends a record in the same form, so its length names no sender.
- The hash of a beacon first covered its zeros too. That changed which of two stored beacons wins a tie, and the lab's stored logs. Both the hash and the
  signature now leave unused spare bytes out, so what 0.6.0 stored holds unchanged.
- Replies first got 16 further bytes (25d46a64). A holder sends two for each visit, and under a tenfold overload at 256 kbit/s the share of its leg that is
  finished answers fell from 73.3% to 72.3%, over 24 seeds. `node.TestAnOverloadedSiteKeepsItsGuardAndFillsItsLegWithFinishedAnswers` then failed, with 68% for 70%.
  A reply needs none: one that attaches nothing has 24 unread bytes, and one that attaches can be followed by skipped records. The share is then 73.2%.
  That test counts whole pages of 4% each, and 3 of those seeds fail it with 0.6.0 too, so other changes may well tip it.
- The terms first grew by six bytes, since a handshake's message goes in three equal parts. They now keep their length: the sender's incarnation, which the hello
  has anyway, is bound by the pre-shared key, and its eight bytes hold the bits and four spare ones.
  The six bytes moved every seeded run of a tunnel, and two tests then failed, for faults that 0.6.0 has too. The first is not fixed.
  Three friends on a line of 64 kbit/s [lost a tunnel](bugs/friends-swamp-a-slow-line.md) with 7 of 200 seeds, and with 11 in 0.6.0, so that test's 16 seeds pass about half of all changes.
  In one run of `tunnel.TestExactlyOnceThroughEveryFault`, [a ping was still due](bugs/ping-still-due-after-flush.md) after `Flush`, which costs one wake-up.
- A hello of 400 bytes no longer held a request of 150, which `session.TestAHellosLengthSaysLittleOfItsPath` demands.

Comparing lengths also found that [a door's reply was a byte too short](bugs/doors-reply-is-a-byte-shorter.md).

## Tests

Each layer has a `later_test.go`, in which a peer sets every spare byte or bit, or sends unknown kinds. In `node.TestAMeshWithALaterReleaseAgreesAndServes`,
ten routers must store such a beacon unchanged, also one that was off, and have a route to such a door.
[Real routers have since run beside a build that sets those bytes](testing-clocks-and-later-releases.md).

## Leaks and loops

The tests of `core/route`, `lab/sim`, `lab/sim/loops`, `lab/leak` and `lab/leak/study` pass. Study I, without `--mint`, ran once on each side, among 1,000 routers with seed 1.
The later build is f04d9103, which also has dated hellos, friends' word on the time, and other changes of that day. A figure is the percentage named by the best analysis of its kind, with its 95% interval.

| Observers name | 0.6.0 | f04d9103 |
| --- | --- | --- |
| An owner, from routing | 0.17 (0.05 to 0.60) | 0.33 (0.13 to 0.85) |
| An owner, from flows | 0.08 (0.01 to 0.47) | 0.17 (0.05 to 0.60) |
| An owner, by fetching | 3.4 (2.3 to 5.0) | 3.4 (2.3 to 5.1) |
| A reader | 4.3 (2.5 to 7.3) | 3.9 (2.2 to 6.9) |
| What a friend reads, pooled | 22 (13 to 35) | 20 (12 to 31) |
| Two sites of one owner | 13.6 (11.1 to 16.6) | 15.2 (12.5 to 18.3) |

No figure has left its interval. Study N was begun, and stopped halfway for lack of processor time. The others were not repeated.
