# wrong-clock-misdates-an-invitation

State: fixed. Rank 3. Harm: wrong answer.

With a clock that was nine days behind, `wick invite` printed an invitation that had already expired.

**Found by.** An independent test of the core, by a model. It showed in 2 of 2 runs.

**Cause.** Invitations were dated and judged by the machine's clock, although the router knew better from its witnesses.

**Fix.** `wick invite`, `wick join`, `wick friend confirm`, the home page and the router all use the corrected time. An invitation is [still erased](wrong-date-erases-invitations.md) only once both clocks say that it has expired.

**Tried and failed.** Storing the end by the machine's clock was not built. It would be wrong again as soon as the clock was set.

**Cost.** A router that is off, or has no witnesses yet, has only the machine's clock. The command prints the date in any case.

**Test.** `e2e.TestAnInvitationLastsAWeekByTheWitnessesClock`.
