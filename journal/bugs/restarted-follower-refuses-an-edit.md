# restarted-follower-refuses-an-edit

State: open. Rank 3. Harm: availability.

If a second router restarts while it is copying an edit, and then cannot reach the first router, it refuses that file until it can.

**Found by.** The audit's plan `upgrade-followers`, in one of its first two runs, with 16 of 2,187 readings refused.

**Cause.** A follower that has restarted cannot know whether readers have seen the edit, so it shows no earlier version. It lacks the new one.

**Tried and failed.** Nothing was built. A follower could store which versions it still shows. But its first holder may be up on the other side of a split, as during an upgrade, and have published the edit there. The follower would then serve a file that it knows to be old, which is worse than the refusal.

**Test.** `holders.TestAFileStaysUpThoughItsFollowerRestartedBeforeItWasCopied`, which is expected to fail.
