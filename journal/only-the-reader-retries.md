# Only the reader retries

**Problem.** In 0.2, eleven detectors and seven estimators judged whether a path was bad, and entry, herald and guard each retried inside the reader's own retry.
With 250 ms more on each hop and nothing else wrong, a page cost three times the bytes. A probe could be late and timely at once, a pong could overtake it, and a site that was merely
offline showed itself to six to nine of its reader's entries, and to its second friend. `Team.Renew`, `Reinforce`, `compare` and `prune` could be emptied with every test still passing.

## What went, and what took its place

| In 0.2 | Now |
| --- | --- |
| Each door tried another way when one was late | A door tries another only after a close, or word that the hello has nowhere to go |
| A count of failures steered ten choices in four packages | The reader has a table of five plans, and the entry does what the plan says |
| The first 64 KiB went by two paths | The reply goes by all, and the answer by one. If the reader's first word comes by another, the answer follows it. No timer is involved |
| A holder sent on several attachments, on a ration, and answered "queued" | It sends on the oldest alone. A trickle says "queued" |
| Four legs to a guard, four guards, and replies by another leg | One leg to one guard; see [crowded sites](crowded-sites.md) |
| A retry budget and a backlog gate | One window for each link |
| A site's silence moved the entry | Only a control does, in which no site has a part |
| "Timely" probes, in three variants | `Guest.Vouches`: silence counts once a working leg has answered twice, 16 of its round trips apart. Legs, entries and the owner's test all use it |

With a sudden 50, 250 and 1,000 ms more on each hop, 100 pages now cost 1.00, 1.06 and 1.08 times the bytes, and no leg or guard is replaced from 50 ms to 2 s (`node.TestDelayDoesNotMakeTheMeshSendMuchMoreForAPage`).

**The packages did not shrink.** We expected 900 lines out and 350 in. `leg`, `door`, `reader` and `session` had 6,107 lines, and had 6,669 when this was done. About as much went as we thought, but controls, detours,
windows, the guard's notice and the heralds' bulletins all came in. The pool of visitors was left as it was, apart from when it says "busy".

## Wrong guesses

**That a control would find every bad entry.** A forger beside an entry lures only the flows to its target's heralds. Controls to random doors passed, so the reader stayed, and a page of `medium` failed after 25 retries.
Using the standby entry for that block would have worked, but a site with heralds of its own can bring that about. So a retry now also goes by random doors, which knock in their turn and learn nothing of the reader.
With 15 forgers among 300 routers, the slowest 1% went from 4.7 s to 3.6, and the longest from 49 s to 6; 0.2 had 12 and 26.

**That back-off should grow to 8 s.** Three old tests said otherwise, and they were right: a lone stream must notice within about 2 s that an outage has ended. The gap now stops at 1.5 timeouts, and
what backs off further is the window, and the gap of a router that reads many blocks at once.

**That a short gap was then harmless.** At full size, 1,800 lone streams waited for the blocks of one dead owner, and all their retries met at its guard: 1,490 a second, each by several heralds ([the run](full-size-0.3.md)).
A new stream now backs off to 8 s once a guard has said that the holder is away. The guard keeps each hello for 3 s, so a short outage is still noticed at once. That alone takes one stream from 26 hellos in 55 s to 11.
Forgetting the notice at each hello gave 13. The guard also looks for an absent guest twice a second for each hello, and not 20 times; we have not measured that alone.

**That a herald should put a failed seat last until it replies again.** It is then never asked. An owner's first guard dropped all but the replies, so its seat looked best, and 82 to 102 pages of 2,729 failed under `drop-bulk`.
The owner now refuses visits by a guard that it has passed over, and every fourth retry takes any seat. That left 2.
The first form of this refused visits by any guard that was held down, even one that was merely being passed over while it worked, and that made outages of its own. The owner now refuses only by a leg that has failed its probes (48179ff).

**That a short probe could readmit a leg.** Legs that had lost a page came back after 15 s, in turn, for ever. A leg now has to pass the probe that the last one failed.

**That the metric could time a leg's hello.** A link's cost stops at 320 ms. With 2 s on every link, hellos were given up before their answer could come, and 100 routers drew 1,700 guards and entries.
The wait is now at least 16 round trips of the router's quickest link, and they draw none.

**That page probes should go behind real pages.** They keep the pages' class. A dropper could otherwise tell them by their size frame, and since a queue now trickles, an overload no longer sets them off.

## The price beside hostile routers

Over four seeds of every misdeed, 13 pages fail where 93 did, and beside black holes the slowest 1% fell from 19 to 24 s to about 10 on the two seeds that we compared. But copies and probes were also what found droppers quickly.
The slowest 1% is now worse under `drop-guard` (9.3 to 11.9 s, from 3.8 to 11.1), `drop-sessions` (3.5 to 10.5, from 2.6 to 5.8), `lie`, `drop-entry` and three seeds of `deaf`, and 7 pages fail under `black-hole` where none did.
[Polls](polls.md) cause part of that. The aim was no worse in any row, and it is missed.

## Overload of the processor

Sixteen real routers share one core. They are offered three times what it carries, and then 60%. The figures are for pages asked 30 s later. Each is one run, on a machine that others were using.

| Build | During the overload, of capacity | Afterwards: median; failed |
| --- | --- | --- |
| Windows, and the daemon's admission | 28 to 66% | 1.8 to 2.8 s; 45 and 56 of about 1,800 |
| Windows alone, halved from their size | About 0 | 60 s; 988 of 1,961 |
| Cut to half of what is in flight, and one hello to a place | 10 to 50% | Not run to the end |
| **And streams that have waited 2 s are refused** | 25 to 50% for 20 s, then 70% | **0.1 s; none** |

A profile explained the third row: a quarter of the core went on scanning the stacks of connections that only waited. So waiting is not free, and the window must refuse.
It does so only while answers meet queues and more streams wait than a browser has.

**We then removed the daemon's admission (ac73040), and were wrong.** That test has six sites. With 30 routers on one core that all read one another, each of 900 windows stayed at its least size, and together they were too many:
13 to 23 pages a second finished and 60 to 102 tunnels were lost, against 136 to 144 and 0 to 10 before. Only a router's own late timers show that, so admission is back beside the windows.

Shedding had two faults of its own, both found by the audit. It counted the waiters of all windows, and it took the late answers that end an outage for an overload. Together they refused 50 of 2,661 requests just as their site came back.
Counting each window alone left too large a backlog, and 52 of 1,480 pages failed 30 s after the overload. It now counts all windows whose answers have met queues for 2 s. With admission beside it, none failed, and 70% of capacity was served meanwhile.

The first windows were for a block, and the newest stream always got the next place. The independent audit found that requests by a revoked link then starved good links to the same block: 70 of 2,646 failed.
A window is now for a link, and every fourth place goes to the longest waiter.

A fourth fault came from the window's memory of its quickest answer. After an outage the way was longer, so every answer seemed to have met a queue, and none was late enough to cut. The window stayed at 2 or 3, and refused
about 40 of 120 small requests on an idle mesh. We first let the least window forget its quickest answer, but a test stuck at 3, and in a real overload that memory could creep up without end.
Now only the first answer after a silence may raise it, and only to 750 ms. That mends the case in our rig, but the audit's run still has 13 of 799 requests refused, and we have not traced why.
One guess is that a single quick answer lowers the memory again, while most ways stay longer.

## A page in flight when a holder dies

A stream whose other answer differs waited 9 s for its own holder, which might only be changing paths. A test holds us to 7 s of that, so the wait could not simply be cut. The guard knows better: once its guest has been away
for 2 s it says so, and the doors pass that on. The notice cannot be authenticated, but a door that could forge it could drop the stream anyway. It only shortens the wait of a stream that has under 80 KiB, or whose bytes all came within a second. At first only the second counted,
and in a crowd the pages that had trickled in the dead holder's queue still took 17 s.

Answers that differ only in `Last-Modified` or `ETag` may be two versions with the same start, so they are never joined. Their stream waits 25 s, which lets a download outlast its holder's pause.

A holder that was killed and back within 2 s answered "gone", which reset a download whose stand-in at the other holder was still catching up (1 of 23 in the audit). "Gone" now waits for a stand-in that has been answered.

A router that was stopped sent its resets and fell silent at once. In 7 of 16 runs with two routers the reader never heard, and waited for 3 minutes. With a pause of 600 ms it heard in 16 of 16: in so small a mesh
the reset may have to pass through the stopping router again. That now relays for one more second, and sends newcomers elsewhere meanwhile (24 of 24).
