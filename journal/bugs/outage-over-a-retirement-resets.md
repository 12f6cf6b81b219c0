# outage-over-a-retirement-resets

State: fixed. Rank 3. Harm: availability.

A connection was reset if its reader was cut off for over 30 s while the site's owner retired another holder, although connections outlast three minutes.

**Found by.** An independent test of the core, by a model.

**How it showed.** A reader's line was down for 45 s during a download from the first holder, and a follower was retired meanwhile. The download was reset in both runs. With no retirement it ended whole.

**Cause.** A holder gave each stream 30 s to [resume under the newer claim](retiring-a-holder-resets-everybody.md), even if its reader could not have heard of it.

**Fix.** A holder that has the newer claim waits as long as after any silence. No byte passes meanwhile, and the reader needs the same proof.

**Tried and failed.** Nothing.

**Elsewhere.** A reader still gives up 30 s after it has heard of the claim, since its holder may be the one that was replaced. So an outage that begins between that news and the handshake, about a round trip later, still ends the stream.
A follower that is not given the claim within 30 s also ends its streams, since it may have been retired.

**Cost.** Readers of 0.3.1 end such streams without a word, so a program hears of their loss after 226 s and not 30 s.

**Test.** `session.TestAStreamOutlastsAnOutageInWhichItsHolderGetsANewerClaim` fails without the fix. `session.TestAHolderDoesNotKeepAStreamForLongThatDoesNotFollowItsNewClaim` had the old limit, and now has the new one.
`session.TestAHolderThatIsNotGivenTheNewClaimSoonEndsItsStreams` keeps the 30 s where they still hold.
