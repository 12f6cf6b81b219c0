# rekey-under-a-crowd-leaves-a-gap

State: not shown. Rank 2. Harm: availability.

Readers of a crowded router once had no answer for 18 to 20 s after a site was rekeyed.

**Found by.** An independent test of the core, by a model, in one run.

**Tried and failed.** No wait has passed the promised 30 s. In a second real run, the longest gap at the program's site was 7 s, and at the overloaded folder 27 s. Six runs in virtual time, with three rekeys on a full line of 2 Mbit/s, had longest waits of 6 to 19 s.
Requests that had just begun also failed, which looks like [retirement-resets-a-new-request](retirement-resets-a-new-request.md).

**The try.** One more run of that test on ten real routers, after [hellos began to wait](silent-friend-hides-a-rekey.md), had no error. Its longest gap was 12 s.
