# revoked-download-trickles-on

State: fixed. Rank 2. Harm: exposure.

On overloaded links, a download went on receiving a few bytes for 47 s after its link was revoked.

**Found by.** The audit's plan `rough` with seed 4410982, at 6606f9f8, in one of 108 cases of its check **revoked**. Its routers were starved, so it was first listed as not shown. In virtual time, a reader on 1 Mbit/s who also asked for more pages than that carries got 158 KiB more, and no reset in 60 s.

**Cause.** The holder closes the flow at once, and each router on the way then drops a long queue of it. A door that joins two flows did not. It first passed on all that it had, at the trickle that a long transfer gets beside pages. Those bytes had left the holder before the revocation. The news of any other break waited likewise.

**Fix.** A door drops a closed flow's bytes by the same rule as any router, in both directions: if more than 4 KiB of them find no room. The download above is reset after 0.6 s.

**Cost.** After a break, those bytes must be sent again. No answer is lost by it, since a door that had no room for them also dropped its own queue when it closed.

**Tried and failed.** Nothing. The holder's own queue was suspected first, but with its line full the reset took 0.6 s even before.

**Test.** `slowlines.TestARevokedDownloadDoesNotWaitItsTurnOnAFullLine`.
