# second-outage-resets-an-answer

State: open. Rank 2. Harm: availability.

A download from a program on two routers that has outlasted one outage is reset 25 s into the next. With one router, it would wait for three minutes.

**Found by.** The fault script of requests under load and random faults, by a model. Release 0.5.0 has the same rule, which only entries of fixed bugs stated.

**How it showed.** One of 5,973 requests broke so. A paused relay had made the reader ask the other holder, and its own had come back first. Then its own was silent for 27 s: it was cut off for 7 s, and the one friend that came back had restarted, and [waited 20 s](long-silent-friend-hides-a-rekey.md) for a friend that was off.

**Cause.** The first outage uses up the one request that the other holder's program may get. In the second, the reader cannot tell a dead holder from one that is cut off.

**Tried and failed.** Waiting three minutes [breaks **takeover**](second-outage-is-not-taken-over.md) if the holder is dead. Keeping the other answer open [cut downloads short](parked-stand-in-truncates-download.md). Asking again would break the promise of at most once.

**Test.** `e2e.TestADownloadFromAProgramOutlastsALongSecondOutage`, which is expected to fail.
