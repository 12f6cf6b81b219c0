# dead-streams-hold-up-a-busy-site

State: fixed. Rank 3. Harm: availability.

After a crowded site's router was replaced, a reader who had downloads under way there could ask it for nothing for up to 16 s, although it had room again.

**Found by.** The audit's plan `crowds` with the seed 910565742. Three of 3,158 requests took 32 s. The site had no request for 7 s, while about 90 waited at one reader.

**Cause.** For 16 s after a holder has said that it is full, streams that resume get the places in the reader's window first. That window then has two places.
Streams whose holder is gone are never answered, so a few of them passed both places among themselves. The record has no trace of the window: the evidence is the same silence in virtual time.

**Fix.** A stream that has already tried in vain goes first only at every other turn. The answers to the others open the window again. In the test, the slowest page takes 0.25 s, against 12.4 s before.

**Cost.** At a holder that is still full, a stream whose first hello was lost may wait one more turn to resume.

**Tried and failed.** Nothing.

**Test.** `session.TestStreamsWhoseHolderIsGoneHoldUpNoPageOnceAnotherHasRoom`.
