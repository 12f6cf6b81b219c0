# Passing a release between friends

## Problem

A member who upgrades too late has no tunnel, and so no mesh from which to fetch the program. [Room for later releases](room-for-later-releases.md)
should make that rare, but only a way that needs no tunnel can be added before it is needed.

## Options

| Question | Option | Verdict |
| --- | --- | --- |
| The way | A site with the releases | No. The late router cannot reach it |
| | Two kinds of hello, which are read before the versions are compared | Chosen. Only friends can seal one, and its wrapping never changes |
| Asking | One Want for each piece | No. 400 bytes for each round trip would take hours |
| | One Want for up to 64 pieces, with a bit for each | Chosen. Asking again for the lost ones is the same message, and the friend keeps only each asker's latest |
| The checksum | That of the program | No. The version stands in the list, so a friend could give an old program a new name |
| | That of `SHA256SUMS` | Chosen. It vouches for the version, and is one for all systems |
| The signature | A format and a command of our own | No. wick would have to keep one more secret key |
| | signify's | Chosen. Checking it takes 15 lines, and the test's sample was made by the real program |
| Offering | Serve the member's folder | No. The packaged service cannot see it, and a friend's words would choose a path |
| | Copy the files under their hashes | Chosen |

There is no compression and no resuming. Each would have to stay the same for ever, to save a few minutes once in years.

## Figures

One real router of wire version 6 fetched a signed program of 29.9 MB from one of version 7, on loopback. That took 348 s, or 0.69 Mbit/s, on busy cores.
The pace allows 0.78: each piece of 400 bytes is counted as a whole hello of 512. A real line adds a round trip for each 25.6 kB.

## The mixed mesh

`audit/build-later` changes single lines of the source through Go's overlay, so the product has no code for posing as a later release.
It fails if such a line has gone. Half of the routers ran that build. Each run had two cores on a busy machine.

| Plan | Runs | Result |
| --- | --- | --- |
| `short`, seed 1 | 5 | Four passed. In the first, a rekey never signed |
| `rough`, as CI plays it | 7 | All passed, in 96 to 104 s |
| The same, where this release resets a stream at a record that it should skip | 1 | It failed, as it must: 116 requests went unanswered, and 37 connections broke |

In the run that failed, the machine's disk stalled. One router's steps came 5 s late, so a link was mended just as the rekeying router lost its other friend.
That router then had to wait 20 s for the silent one, and the plan, which lasts 28 s, leaves its rekey one try of 15 s. Nothing there involves the later build,
but the plan is too tight for a second place in CI. CI plays `rough`, which has the same kinds of fault, with the seed and length that it already had.
Neither plan has second routers, so only the unit test covers their meetings.
