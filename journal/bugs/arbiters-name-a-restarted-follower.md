# arbiters-name-a-restarted-follower

State: fixed. Rank 3. Harm: exposure.

After any restart, a second router left its own door out of its arbiters for up to three and a half days. Among few steady routers, the list thus named that door to the first router, or to whoever took its disk.

**Found by.** A test of [arbiters](../arbiters-tested.md), by a model that had not written them. No release had this.

**How it showed.** Seven routers had all lasted alike, and one restarted at once. No other router had missed it, but its own list lacked it. Where only two routers stay on, such a list is also one of laptops, and fails at night.

**Cause.** A router always has its own door's route, so it set that door's count to 0 whenever it was offline, even for a second. Others look only every ten minutes.

**Fix.** `hiding.state` has the time at which the present round began, and the own door starts anew only if that is over 11 minutes ago. A monotonic clock would not do, since it stands still while a laptop sleeps.
A longer absence still shows in the list, as it does in the routes of every router that was on.

**Test.** `node.TestARouterCountsItsOwnDoorAsOthersDo`. It replaced a test that required this bug, and another model checked it.

**Tried and failed.** The first fix waited for half an hour, since a restart begins a round anew. After 12, 20 and 26 minutes away, other routers had then dropped the door and its own router had not.
A start now counts as a round's beginning, and `node.TestARouterMissesItsOwnDoorWheneverOthersSurelyDo` has those three. An absence of under ten minutes is missed by chance, by each router apart.
By reading, a router that is off for some minutes and then starts without a network can still keep its door for up to 11 minutes more.
