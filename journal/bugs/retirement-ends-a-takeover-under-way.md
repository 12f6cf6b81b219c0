# retirement-ends-a-takeover-under-way

State: fixed. Rank 3. Harm: availability.

If a follower is retired while one router is taking over a download from another that was lost, that download fails after 30 s. It gets no wrong byte, and can be started again.

**Found by.** A model, while it mended [retirement-stops-a-takeover](retirement-stops-a-takeover.md).

**How it showed.** In a simulated session whose stand-in had been taken by a holder, and had not caught up, when the newer claim came.

**Cause.** The newer claim ends the stand-in, and a request may go to only one other holder. By reading, a stand-in that starts after the claim is also too late if it needs more than 21 s to catch up.
And none starts at a site that has no followers left, or if an earlier request on the connection has had one.

**Tried and failed.** Nothing was built. Asking the holder again would break the promise of at most once. The stand-in would have to resume under the new claim, with none of its bytes used until then, since its holder may be the retired one.
The last attempt to keep a stand-in for longer [cut downloads short](parked-stand-in-truncates-download.md).

**Fix.** [A retry](../takeover-by-retry.md) is an ordinary stream, which goes on under the newer claim like any other. If its holder is the retired one, the next is asked. A holder's mark no longer changes with the claim, so no program is asked twice.

**Test.** `e2e.TestATakeoverThatIsUnderWayOutlastsARetirement` and `session.TestNoHolderThatIsAvoidedGetsAByte`.
