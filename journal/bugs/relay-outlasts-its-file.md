# relay-outlasts-its-file

State: fixed. Rank 3. Harm: availability.

A follower that was asking another holder for a file went on waiting after the site had replaced or withdrawn that file, and so did its reader. No release had this.

**Found by.** The audit's plan `followers`, on a starved machine. A request that came just after the first holder's restart got 503 after 42 s, though its page had been withdrawn after 7 s.

**Cause.** The relay looked at the edition only between its attempts. One attempt can try every pick of the site, and then wait 10 s for a reply. The record does not show where that request waited, so this is the likely cause and not a proven one.

**Fix.** An attempt ends as soon as the edition or the copy makes it needless, and the page is resolved anew.

**Test.** `holders.TestARelayEndsAsSoonAsItsFileIsWithdrawn` waits 10.25 s without the fix.
