# Holders that merge

This entry is about the decisions by which a site's holders stay in step, which are all in `internal/core/edition`. [The protocol](../docs/protocol/holders.md) states them,
and [How holders meet](holders-that-meet.md) is about the exchange.

## The problem

Release 0.4.0 had 82 known issues, of which 17 lost data or gave a wrong answer. Holders, copies and takeovers had 32 of the 82, and 12 of those 17. All seven issues that were new in 0.4.0 were among the 32.

One number put whole folders in one order. So after any restore one side had to win everything, and each fix was another guess at which: [floors](floors.md), waivers, leaps, origins, ranks and stocks.
By reading, a redesign would remove 17 of the 82 issues, and 6 of the 17 worst.

## The decision

1. Holders merge path by path. The folder supplies changes, and is not the truth. Ancestry is a version vector over random names of runs.
2. wick believes what it has watched, and what is new. A path that goes back unwatched is in doubt. Every copy keeps it, nobody serves it, and one command settles it.
3. Bytes move by hash, from any holder, so holders need no ranks.

## Options

The first plan was a chain of signed, whole editions. A model with three holders, a mirror, two paths and 46 kinds of step played each idea in 50,000 stories. Those are dense in faults, so the percentages are no rates of real use.

| Idea | Verdict | Evidence |
| --- | --- | --- |
| Order by ancestry | Kept, as a vector | A chain must be pruned, and then cannot show ancestry. A file that changes every 3 s adds about 2 GB of records a year (arithmetic). A vector adds at most 24 bytes for each run |
| One rule picks a fork's winner | Rejected | "The first holder wins" failed 39% of the stories, and "the longer wins" 30% |
| Ancestry is enough | Rejected | Without doubt, 50% failed. The shortest story has one step: restore the folder |
| Serve only whole editions | Only for 15 s | 39% failed: a follower serves a deleted file until all other bytes have come |
| Readers' routers never go back | Only mirrors | 15% failed. After an edit, a visit and a lost disk, that reader is locked out even after `confirm` |
| Every answer names its edition | Rejected | A takeover would fail whenever any other file had changed (one unit test) |
| An unsure holder says so | It stays silent | The label would tell any reader when the first holder is off (argued) |
| Signatures | Rejected | The block's key is offline, and followers have the serving key. A signature would also be lasting proof of a withdrawn text (argued) |
| Content-defined chunks | Rejected | Copies must stay plain folders. Hashing ran at 1,665 MB/s, and at 350 MB/s with restic's chunker 0.4.0 (one core, medians of three) |
| A marker file in the folder | Rejected | Rebuilds delete it, some folders are read-only, and it would show up in backups |
| Readers get any edition | Only the member does | Serving history would undo withdrawals |

A follower that returns alone can serve blindly, stay silent, or be told by the mesh. One run of 20,000 days, with guessed schedules and five edits a day, gave this:

| Off each day: first holder, follower | Serve blindly | Signpost | Stay silent |
| --- | --- | --- | --- |
| 0.5 h, 0.5 h | 0.04% down | 0.04% down | 0.07% down |
| 16 h, 0.5 h | 1.4% down, 0.2% old files | 1.6% down | 23% down |
| 16 h, 8 h | 22% down, 11% old files | 34% down | 45% down |

Silence ruins the case of a laptop with a steady follower, so the signpost was chosen. It shows a follower's absences as floors did. An option that posts nothing was not built.

## What the first model changed

Its last design broke no invariant in 68 million states of up to seven steps, nor in 1.5 million seeded stories. The first draft was wrong in each of these.

| Story | What went wrong | The change |
| --- | --- | --- |
| An old disk merges while its folder is unmounted, and the folder then returns | Its old file passed for a watched edit | A change is watched only if the last scan matched the edition |
| The same, for a file that was added and deleted in the lost time | "Absent" matched "deleted", and the file came back | Match stamps, and not contents |
| A doubtful path is deleted on an old directory | The follower's version was served | Flag the path again at each change |
| Two rivals are flagged, and a backup is restored | A withdrawn file returned | Keep only a content that no rival has left behind |
| A first holder on an old disk posts for an absent follower | It overwrote the signpost that held it back | It posts nothing. That was changed again, below |
| The list changes while a signpost with a list's hash is posted | A follower was wrongly counted as told | Judge from the mesh's present record each time |

## The model against the real package

The model is now a test, in `model_*_test.go`, whose routers drive real holders and reload them from their stored bytes. It has three paths, and also plays full disks, slow hashing, meetings that break off, a pool that lacks a disk,
a start with no friend up, withdrawals and thieves. Its ghosts keep their own history, so that a package which forgot an earlier content cannot excuse itself.

| Story | What went wrong | The change | Found by |
| --- | --- | --- | --- |
| A first holder that is behind loses its files and gets its old ones back | Ending the doubt was a stamp "since", so the old file was served | It serves only contents that the path has never had | The model |
| A pool starts without a disk, and has one new file | That passed for a rebuild, and deleted the rest | Only another directory can be rebuilt | Reading, and then the model |
| A first holder that is behind serves an edit, and a follower returns alone | Nothing was posted, so the follower served the page from before | It posts, and its edition awaits the earlier signpost | An older bug's test |
| A start with no friend up finds the newest files | The next start took them for old | Runs are stored until the mesh has been seen | An older bug's test |
| A thief stamps under the first holder's run | The vectors were equal, so nothing was sent, and the forgery outlasted the retirement | Holders compare a hash of their entries, and the first stamps again what differs | A review |
| A friend is invited | It got the names of all files ever deleted, and of unpublished folders | Those are taken out before the first follower joins. Later followers still get the names since then | An independent test on real routers |

A second model, which wrote none of the package, reviewed the seven invariants and ten excuses. It found the excuses to be true cases of two pasts that look alike. It also found the thief above, that `forward` left out the first holder,
that `agreed` compared only lists, and that no story had a withdrawal. Those are mended. A follower's `confirm`, imports and the concealed names have only ordinary tests.

Eight failures were faults of the checks or of the model's routers. One more needed a new excuse, `thinned`, and `between`, `emptied` and `seized` came with their rules. One excuse is wide: once a thief has used the first holder's run, only the four invariants about the end are checked.

Nine planted faults show that each invariant can fail. Each excuse has a story that needs it. Each of 29 rules has an edit that takes it out and a story that then fails, which `go test ./internal/core/edition -mutate` plays.
Two rules break no invariant when they are taken out, since they only keep a site up: that readers get the later version after an old disk, and that an old disk with no new file posts nothing.

Stories have 60 steps. Runs of 10,000 to 12,000 followed each change, and failed four times. A run of 100,000 then had 22 failures, and a later one of 150,000 had 15, all from faults of the checks or of the model's routers.
After those were mended, 100,000 stories broke nothing. Every story of up to four steps, of 61 kinds, gives 193,824 states, and none breaks an invariant. That is far less deep than the first model went, since a step costs about 0.1 ms here.

The model has no time, subfolders or renames. So it says nothing of the waits, of walks, of hashing again or of bins.

## Size follows the change

An edition is two copy-on-write B-trees, one by path and one by stamp. The second finds what a vector lacks, and sharing makes a snapshot free, so that lists and saves need no lock.
A first holder stores only the paths that its folder does not match, which are usually none. Signposts are entries too, so one vector sums up everything.

These are three runs of the package's benchmarks, on four cores of a busy machine. An edit is scanned, sent, merged, acknowledged and encoded for both disks.

| | 400 files | 400,000 files |
| --- | --- | --- |
| One edit | 33, 28 and 28 µs; 117 allocations | 59, 49 and 52 µs; 148 allocations |
| Opening the stored edition of 27.8 MB | | 1.8, 1.8 and 2.2 s; 175 MB allocated |

An edit adds under 120 bytes to the first holder's file in the store's test, where 0.4.0 wrote 103 MB on the two for 400,000 files. No work has gone into opening or into memory.

The first plan for telling a backup from a new mode was the stored file's inode, as in 0.4.0. That fails for a file that is appended to, since a backup that is copied over it keeps the inode. So a small file beside it is made anew after each save.

## Migration

The design had the first holder's vector simply cover the run of a follower that is merely behind. That would leave the follower with files that were deleted before the upgrade, for which the first holder has no entry to send.
So it merges, and stamps its own state over each difference.

A first holder of 0.3 has no stored list. Its first scan could be of an unmounted disk, so it prevails over nobody, at the price of one `confirm` if a follower had missed a deletion.

`e2e.TestEarlierReleasesUpgradeInPlace` runs six routers of an earlier release, with a follower in step, and a follower and a mirror that have missed an edit, an undo and a deletion. It then starts this release on the same directories, and checks by inodes that no file was lost or fetched again.
It passed for 0.1.2 and 0.2.0, which have no copies, and for 0.3.0, 0.3.1 and 0.4.0. Its first runs found that a missing `folder-stock` kept a router from answering.

A follower whose copy was not mounted at first imported nothing, on the guess that this would seldom matter. An independent test put the first holder on a backup at the same time, and the copy's later files went to the bin with no warning. The import now waits for the disk.
The same test upgraded a first holder of 0.3.1 on a backup. That release has no bins, so the old files passed for new. If the old numbers show a follower of 0.3 to be ahead, every path that differs is now in doubt.
