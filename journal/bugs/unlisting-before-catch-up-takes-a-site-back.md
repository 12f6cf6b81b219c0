# unlisting-before-catch-up-takes-a-site-back

State: fixed. Rank 1. Harm: exposure.

On a router that had yet to hear that its public site had moved, `wick claim --unlisted` took the site back, served a dropped port again and shut later readers out.

**Found by.** An independent test of keys and links, by a model. It showed in 3 of 3 runs.

**Cause.** A public site is shut without waiting for the mesh. That claim was dated by the clock, so it beat the rekey that it had not seen. Ports are paused only after a claim that was seen.

**Fix.** If the router has caught up, the command looks at the mesh's claim, and signs nothing if that is newer. Otherwise its claim only just beats the router's own, and so loses to any rekey since.

**Tried and failed.** Nothing.

**Elsewhere.** Every other command that signs for an existing site waits for the claim to beat.

**Cost.** Such an unlisting also loses to any other claim that has left the site public. The command then fails, or [has exited with 3 or 4](undated-unlisting-loses-to-an-earlier-rekey.md), and `wick status` says that the site is superseded.

**Test.** `e2e.TestAnUnlistingBeforeTheCatchUpTakesNoSiteBack` fails without the fix. The finder's script passed once with its trigger and once without.
