# audit-stops-its-clock-when-alone

State: not shown. Rank 3. Harm: checks.

The audit does not count the time in which a reader's router has no friend up. That was suspected of hiding late answers.

**Found by.** A review of the project's history, by a model.

**How it showed.** Commit 2c07604 changed **answered** after a member's upload to its own site had taken 34.8 s, nearly all of them with no tunnel.

**The try.** We read `deadline` and `gaveUpAlone`, and ran their planted records. Only the time alone is taken off. An answer that comes 30.1 s after the mend is a breach, and so are 30.1 s before and after the cut together, a refusal while alone, and no answer at all. The old check asked a router with no friend to answer, which [it must not do](../limits.md), and **alone** checks that.

**Test.** `check.TestOnlyTheTimeAloneIsExcusedAndNothingIsAnsweredInIt` passes in all 13 cases.
