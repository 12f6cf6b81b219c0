# returned-follower-refuses-what-another-shows

State: fixed. Rank 3. Harm: availability.

If the first router failed before an edit was copied, a second router that had just returned gave 503 for that file, although another still showed the state before.

**Found by.** The audit's plan `followers`, in one run, with 10 of 2,016 readings refused. A file was made within a second of one follower's return, and the first holder was cut off 6 s later.

**Cause.** A follower that learns of a change while it catches up cannot tell whether readers have seen it, so it shows nothing earlier. That is inferred for the audit's run, in which some readings got 404 and the others 503.

**Fix.** If nobody can give it the file, it asks the other followers what they show at that moment, and shows the same.

**Cost.** One more round trip before such a refusal.

**Test.** `holders.TestAFollowerThatHasJustReturnedShowsWhatTheOtherStillDoes`.
