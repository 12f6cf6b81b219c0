# wrong-witnesses-misorder-rekeys

State: limit. Rank 3. Harm: wrong answer.

A rekey can lose to an earlier one that its router has not seen, if one machine's clock was wrong and no other router contradicted it. The loser says that it is superseded, and a further rekey wins.

**Found by.** It is what remains of [rekey-loses-to-rival-of-same-day](rekey-loses-to-rival-of-same-day.md).

**Cause.** Two routers that are cut off from each other have only the time to order their claims by.

**Fix.** None is possible while a rekey works on one side of a split. Let the first router rekey at 12:00. In one mesh the second has rekeyed at 11:30. In another it does so at 12:30, and every clock on its side is an hour slow. Each router reads the same clocks and packets in both, so it signs the same claim, and the same claim wins. That is the wrong one in one of the two meshes. A rekey cannot wait for most of the mesh instead, since no router can count it.

**Tried and failed.** A lead for the router that takes a site over covered 21 s of such an error, and made a rekey lose with right clocks by as much.

**Elsewhere.** After a claim that was dated over 256 days ahead, [right clocks misorder claims once in each 256 days](clock-ahead-once-spoils-later-rekeys.md). A rekey by an earlier release loses to any unseen claim of this one.

**A limit.** [A model that had not written the argument failed to refute it](../what-wick-cannot-know.md), and wick now claims only what it can know.

**Test.** `home.TestTheLaterOfTwoHeirsWinsThoughItsClockIsBehind`, which is expected to fail.
