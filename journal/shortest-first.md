# Sending the shortest transfer first, by announced size

**Problem.** On a link that was three times overloaded, the slowest 1% of pages took 46 to 59 s, although pages were 15% of the bytes and fitted easily.
Links classed a flow by the bytes that it had sent, so the pages' class also held the first 80 KiB of every download and resume, a second copy of each page,
and 56 KiB probes. Once that class overflowed, the newest flow went first and the rest lived on a trickle. A page of 150 kB was a download to every link, and a third of those failed.

## Options

- **Count a flow's queued bytes too.** A first trial did this, with three other fixes. Each alone, on `full-bridge-60`, seeds 1 to 3:

  | Build | Slowest 1%, s | Useful share of the bridge |
  | --- | --- | --- |
  | b888efe | 46, 59, 54 | 56 to 60% |
  | The copy by a herald goes only when the straight flow is late | 1.4, 2.3, 0.74 | 75% |
  | A flow's class counts its queued bytes | 50, never, 58 | 48 to 51% |
  | A stall sets off probes only from its second hello | 39, never, 48 | 56 to 60% |
  | All three, and the accept queue stops counting downloads as pages | 0.64, 0.67, 0.68 | 81 to 85% |

  It left the cliff at 80 KiB. A queue holds at most the 128 KiB of a flow's first credit, so it cannot tell 150 kB from 5 MiB.
- **More classes by bytes sent.** That is least-attained-service, and with downloads of equal size it carries the start of all and the end of none. Not built.
- **The sender announces the size (chosen).** A two-byte frame names one of ten classes, each twice the last, and doors pass it on towards the reader. The daemon takes the size from an HTTP
  `Content-Length`. For other programs the session reads 256 KiB ahead, and guesses four times what it has seen when that is not all. A flow that lies drops four classes when it outgrows its own.

A size tells a router on the way less than the bytes that it is about to count. A reader's sizes are not passed to the owner's leg, where they would be one more way to mark a flow.

## What each part gains

`sim workloads/full-bridge-60.json.gz --warmup 20s --mix 150000`, seeds 1 and 2, at 9a11004. Each row takes one thing out. The useful share here is finished documents over all UDP bytes on the bridge,
which is about four points less than the trial's measure above.

| Build | 50 KiB: slowest 1%, s | 150 kB: failed; slowest 1%, s | 1 MiB: failed of 295; median, s | Useful share |
| --- | --- | --- | --- | --- |
| All of it | 0.65, 0.73 | 0; 1.5, 1.5 | 92, 90; 20, 17 | 88, 88% |
| No size frames | 41, 27 | 5, 3; never | 130, 127; 50, 41 | 69, 67% |
| No `Content-Length`, only the guess | 0.67, 0.73 | 0; 1.5, 1.4 | 98, 90; 20, 20 | 87, 86% |
| Lower classes get one frame in 12, not 32 | 0.66, 0.79 | 0; 1.6, 1.5 | 97, 90; 20, 18 | 85, 89% |
| Always the oldest first | 0.67, 0.72 | 0; 1.5, 1.4 | 104, 89; 41, 26 | 78, 80% |

We expected `Content-Length` to matter for the useful share, since without it a 5 MiB download passes for 1 MiB. It gains a point or two. It stays because it is what orders a 500 kB page before a 1 MiB file.
Serving the newest first in a lasting overload gains nine points: in order of arrival, downloads begin just before their readers give up.

## The trickle

A waiting flow got 1,100 bytes every 1.5 s, but only in its class's turn, and with ten classes the lowest would get no turn at all. Trickles now go apart from the classes, one in a payload at most.

| Trickle | Result |
| --- | --- |
| 32 bytes a second | The reader's router knew that the path lived, but its program saw a 2 KiB record once a minute. The lab counted 19 s of silence as an outage |
| 128 bytes a second | 17 s of silence on 9,000 real routers |
| The same, a download's first 20 KiB in records of 384 bytes, and 512 a second for flows that are past those (chosen) | 4.3 and 4.6 s on `cut-bridge-60`. The useful share of `full-bridge-60` fell from 90% to 87 and 89% |

## Where the rest of a full link goes

`full-bridge-60`'s useful share stayed at 83 to 89%, against a target of 90. In each seed, 10 to 21 MB of the link's 173 went to downloads that their readers gave up at the 60 s deadline.
The largest were 5 MiB downloads that got the link when the load ended, with a few seconds left to live. A router cannot know a program's deadline, and the only other choice is to leave the link idle.

| Change, alone | Useful share |
| --- | --- |
| None, seeds 1 to 5 | 87, 88, 83, 89, 86% |
| Lower classes get one frame in 256, not 32 | 88, 90, 84, 92, 87% |
| Readers wait 400 s, so that none gives up (seed 1) | 96% |

The second was not kept. It gains under two points, and a long download behind a full link would get an eighth of what it gets now.
