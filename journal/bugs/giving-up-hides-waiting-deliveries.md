# giving-up-hides-waiting-deliveries

State: fixed. Rank 2. Harm: lost data.

`wick site give-up` at an inbox's second router stranded delivered files, and nothing told its member to keep their folder.

**Found by.** An independent test of a member's commands, by a model. Release 0.7.0 has it too.

**Cause.** Only `wick site forget` spoke of them.

**Fix.** Both commands share one check, which names the folder and counts the files. The inbox gets them once the router has joined again.

**Cost.** None is known.

**Tried and failed.** The commits have no other attempt.

**Test.** `e2e.TestASecondRouterThatGivesAnInboxUpTellsOfItsDeliveries`.
