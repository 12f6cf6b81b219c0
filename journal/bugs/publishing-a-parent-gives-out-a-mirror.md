# publishing-a-parent-gives-out-a-mirror

State: fixed. Rank 2. Harm: exposure.

`wick publish` of a folder that held a mirror gave out that site, without a word.

**Found by.** An independent test of a member's commands, by a model. Release 0.7.0 has it too.

**Cause.** Only the other order was refused: [a mirror into a published folder](mirror-republishes-a-secret-site.md). The state does not know where mirrors are.

**Fix.** The survey of a new folder notices a copy's record below the top, and the command refuses. That also covers a restore, and a second router's former copy.

**Cost.** A member who means it must move the mirror in after publishing. A mirror that is moved in later by mistake is published like any other files.

**Tried and failed.** The commits have no other attempt.

**Test.** `e2e.TestNoFolderThatHoldsAMirrorIsPublishedUnasked`.
