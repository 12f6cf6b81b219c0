# slow-readers-hold-up-others

State: fixed. Rank 3. Harm: availability.

One reader who opens dozens of pages a second and takes them slowly can keep a site's other readers waiting.

**Found by.** The project's own tests and measurements, as a known issue of 0.3.1.

**How it showed.** With 60 slowly acknowledged pages a second, ordinary pages wait for many seconds.

**Cause.** A holder could not tell a slow reader from a full line, and admitted only 20 visitors a second while its line seemed full.

**Fix.** The holder no longer judges its leg by readers' acks. [Its guard reports what has crossed it](../admission.md). This entry also named a flood at a full door, which is [still open](flood-pushes-a-new-owner-out.md).

**Tried and failed.** [The pool](../session-pool.md) has the earlier attempts.

**Test.** `session.TestManySlowlyAcknowledgedPagesHoldUpNobody`, with a model of a leg, and `door.TestReadersThatTakeNothingTakeNoRoomOnALeg`, with a real one.
