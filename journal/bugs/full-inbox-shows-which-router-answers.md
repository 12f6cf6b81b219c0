# full-inbox-shows-which-router-answers

State: open. Rank 3. Harm: exposure.

A sender who fills an inbox can then tell which of its routers answers, and so when its owner is online.

**Found by.** Reading the code, while mending [the quieter ways to tell](inbox-shows-which-router-answers.md).

**Cause.** Each router has its own room. The two may also differ in speed, and an upload breaks when its router stops. Neither of those was measured.

**Fix.** None yet. A second router could refuse whenever the first was last full. But the first would then have to refuse while the second is, which lasts 30 days.

**Test.** `e2e.TestAnInboxIsFullOnBothRoutersOrNeither`, which is expected to fail.
