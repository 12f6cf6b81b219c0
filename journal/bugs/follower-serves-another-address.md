# follower-serves-another-address

State: fixed. Rank 1. Harm: wrong answer.

After `wick serve --at 7`, a follower that had not heard of it answered for address 7 with the site of address 1.

**Found by.** An independent test of followers, by a model.

**How it showed.** Readers got the other site's front page and false 404s: for seconds with no fault, and for good from a follower that had been off.

**Cause.** An unused address leads to address 1, and a follower judged that by the last offer that it had.

**Fix.** A follower answers only at the addresses that it publishes, as it already did for ports. That also keeps another address's requests from a program of its own.

**Cost.** An unused address leads to address 1 only while the first holder is up. A follower of 0.3.1 keeps the bug.

**Test.** `e2e.TestAFollowerAnswersForNoAddressThatItHasNotHeardOf`. The finder's script passed once with its trigger, and once without.
