# stopped-rival-unlists-a-site

State: open. Rank 3. Harm: availability.

If another router of yours was stopped in the middle of a rekey, your next rekey can unlist a public site until you run `wick claim --public`.

**Found by.** A review of changed checks, by a model. It is what remains of [winner-of-two-rekeys-stays-dark](winner-of-two-rekeys-stays-dark.md), and the audit lets it pass.

**Cause.** A claim and its notice that the site is still public travel apart. Without the notice, a rekey must suppose that the rival has unlisted the site. The command says so, unless it is stopped too.

**Why it is no limit.** The rival could hold its claim back until the notice is saved. That has a price, which the other entry gives, and has not been built.

**Test.** `e2e.TestARekeyKeepsASitePublicThoughARivalStoppedBeforeItsNotice` is expected to fail. Once it passes, the audit's member should stop running that command in `resumeAfterRival`.
