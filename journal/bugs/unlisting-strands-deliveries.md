# unlisting-strands-deliveries

State: fixed. Rank 1. Harm: lost data.

Making a public inbox unlisted left delivered files on its second router, and did not say so.

**Found by.** An independent test of writers' tools, by a model, on real routers.

**Cause.** That claim shuts every second router off, as a rekey does. But only a rekey collected first.

**Fix.** One function says whether a claim shuts holders off, and the last collection goes by it. The other claims keep their followers, and giving up or forgetting an inbox is refused while it has any. A follower that is shut off sends on what it has by the main secret link, and not by the public one that has just ended.

**Cost.** The unlisting waits for the collection, or 20 s for each second router that is off.

**Tried and failed.** Nothing.

**Test.** `e2e.TestUnlistingAnInboxCollectsFirstOrSaysWhatMayRemain`.
