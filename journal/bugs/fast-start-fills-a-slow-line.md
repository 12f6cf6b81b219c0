# fast-start-fills-a-slow-line

State: fixed. Rank 2. Harm: availability.

For minutes after a start, [sealed pages](../saved-at-a-friend.md) filled a line of 64 kbit/s. No release had this.

**Found by.** The fault script of a router with three friends on such a line, run by a model. It wants under 32 kbit/s in the last 20 s of the first minute. The router sent 47 and 39, and 0.6.0 sent 8.

**Cause.** Pages begin 200 to 400 ms apart, whatever the line. Three friends who send them to one router use most of its line, and receipts and repeated packets the rest.

| Build, one run each | kbit/s received in each 10 s after the start |
| --- | --- |
| 0.6.0 | 33, 61, 21, 8, 8, 9 |
| With the fast start | 57, 73, 67, 62, 49, 60 |
| With the fix | 42, 65, 28, 24, 17, 17 |

**Fix.** A tunnel rests for eight of its round trips between two pages, but never for over 2 s, which is the steady pace's least gap.

**Tried and failed.** Giving the turn to the next friend did as well on this line. But that friend would see, in its own pages, when another's line is busy. So the turn is lost.

**Cost.** In the first minutes, a command waits longer for a friend whose round trip is over 25 ms, at most about as long as it does later.

**Test.** `e2e.TestTheFastStartOfPagesSparesALineWithALongRoundTrip`. Without the fix, the friend gets 65 pages in 30 s.
