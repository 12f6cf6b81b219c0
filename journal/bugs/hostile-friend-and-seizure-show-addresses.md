# hostile-friend-and-seizure-show-addresses

State: open. Rank 3. Harm: exposure.

A relay that records, a seizure of a site's disk and a hostile friend of its router together show the addresses that began visits while that disk was not running, and in the hour before. They show no link.

**Found by.** The design of [slot keys](../slot-keys.md), which accepts it.

**Cause.** Friends keep the lock on the stored keys, and an honest one forgets its earlier values. One that does not can open every key that the disk has not erased. So can whoever has an old copy of the memory of the router or of a friend.
A friend's [deposit](../lost-locks.md) gives the lock to whoever has that friend's disk and an old value of that friend's own lock, as a hostile friend of theirs would.

**What would end it.** Two round trips, which a site gets with `wick claim NAME --after-handshake`. Splitting the lock between friends would need two hostile ones, but loses it after 10% of absences, against 1.1% (modelled).

**Test.** `slotkey.TestAHostileFriendAndASeizureOpenNothing`, which is expected to fail. Its neighbour bounds what they open.
