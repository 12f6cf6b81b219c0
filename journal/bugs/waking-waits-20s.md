# waking-waits-20s

State: open. Rank 2. Harm: availability.

A router that starts while one of its friends is off reads nothing for 20 s.

**Found by.** A review of the journal and the history, by a model, which found it in [the runs at full size](../full-size-0.7.md), where a first page took up to 38 s, but on no list of bugs.

**Cause.** A returning router waits that long for a silent friend, since [that friend may know of a rekey](long-silent-friend-hides-a-rekey.md). It cannot tell a silent friend from one who is asleep.

**Tried.** A shorter wait [reopens a wrong answer](../silence-outlasts-a-restart.md). A later search for evidence that could replace the wait found none: no other friend can speak for what lies behind the silent one.

**Test.** `node.TestARouterThatWakesBesideAFriendWhoIsOffReadsSoon` is expected to fail. The first page takes 21 s there, and 1 s with all friends on.
