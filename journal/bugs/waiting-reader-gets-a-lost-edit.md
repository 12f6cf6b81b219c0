# waiting-reader-gets-a-lost-edit

State: fixed. Rank 2. Harm: wrong answer.

A reader who waited at a second router while the first router failed could get an edit that no router then had, and the next reader the version before.

**Found by.** Reading the code, while [tracing refusals](../uncopied-edits.md). The model has no requests under way, so it could not see this.

**Cause.** The follower relayed the bytes into memory, and then waited for the change to be published. Followers publish a change whose bytes none of them has, and go on showing the version before.

**Fix.** A holder waits first, and relays afterwards. That is the order which the model assumes.

**Test.** `holders.TestAWaitingReaderGetsNoEditThatFollowersThenGoWithout`.
