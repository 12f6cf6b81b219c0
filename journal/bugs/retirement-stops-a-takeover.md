# retirement-stops-a-takeover

State: fixed. Rank 3. Harm: availability.

A download whose holder was lost just as the member retired another follower was reset, although the first holder had the same file.

**Found by.** An independent test of followers, by a model.

**How it showed.** The download was reset 30 s after its holder was killed. Without the retirement, the first holder finished it in 4 s.

**Cause.** While a stream waited for its holder to get the newer claim, only a request with no answer yet got a stand-in. That rule dates from when [tags changed with the claim](retirement-changes-tags.md).

**Fix.** A stream in mid-answer gets one too, once it has waited 9 s. The stand-in dials under the new claim, so no retired holder can answer it, and all its bytes are compared as ever. If they differ, the stream still waits its 30 s.

**Tried and failed.** A stand-in at once was not built. It would often use up the one other holder that may be asked, while the stream's own is about to get the claim.

**Elsewhere.** A takeover that is already under way, or too slow for the 30 s, [still ends](retirement-ends-a-takeover-under-way.md).

**Cost.** If a follower takes over 9 s to get the claim, its readers' requests that are safe to repeat may reach a second holder.

**Test.** `e2e.TestATakeoverThatIsUnderWayOutlastsARetirement` fails without the fix, and `session.TestAStreamIsNotGivenUpWhileItsHolderMayYetGetTheNewerClaim` guards the wait. The finder's script passed once with its trigger and once without.

**Since then.** [A retry above the session](../takeover-by-retry.md) has replaced the code of this fix. The tests named here play the same case against that.
