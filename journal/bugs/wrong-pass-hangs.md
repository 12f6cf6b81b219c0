# wrong-pass-hangs

State: open. Rank 3. Harm: crash or hang.

With a link that has a site's true secret and a wrong pass, `mesh.Dial` and `wick tun` can connect and then hang.

**Found by.** A review of the journal and the history, by a model, which found it in [a check of 0.7](../second-check-of-0.7.md) but on no list of bugs.

**Cause.** While no link is revoked, [the common pass](../common-pass.md) lets a reader count as connected after one trip. The holder then learns the link, and is silent to a wrong one. A link that an old disk has forgotten fares the same. It shares that cause with [another bug](wrong-pass-reaches-a-program.md).

**Tried.** No fix yet.

**Test.** `session.TestAProgramWithAWrongPassIsNotConnectedOnlyToHang` is expected to fail.
