# wrong-pass-hangs

State: fixed. Rank 3. Harm: crash or hang.

With a link that has a site's true secret and a wrong pass, `mesh.Dial` and `wick tun` could connect and then hang.

**Found by.** A review of the journal and the history, by a model, which found it in [a check of 0.7](../second-check-of-0.7.md) but on no list of bugs.

**Cause.** While no link is revoked, [the common pass](../common-pass.md) lets a reader count as connected after one trip. The holder then learns the link, and is silent to a wrong one. A link that an old disk has forgotten fares the same. It shares that cause with [another bug](wrong-pass-reaches-a-program.md).

**Fix.** The holder sends such a stream away, and then asks each later hello for its pass, only to close that flow. Once that has happened four times with no other reply, the connection ends as unreachable, 27 s after it was sent away. The holder says nothing new.
An outage brings no such questions, so a connection that meets one still waits for 226 s.

**Cost.** If only an absent router of the site knows the link, the connection ends then too, where it could have waited for that router.

**Not built.** Waiting for the holder's word on the link would cost every connection a round trip. So such a program is still told that it is connected.

**Test.** `session.TestAProgramWithAWrongPassIsNotConnectedOnlyToHang`, which was expected to fail, and `node.TestAConnectionWithAWrongPassEndsInTime`.
