# slow-readers-hold-up-others

State: open. Rank 3. Harm: availability.

One reader who opens dozens of pages a second and takes them slowly can keep a site's other readers waiting. A flood at a full door can also push out a new owner.

**Found by.** The project's own tests and measurements, as a known issue of 0.3.1.

**How it showed.** With 60 slowly acknowledged pages a second, ordinary pages wait for many seconds.

**Cause.** A holder cannot tell a slow reader from a full line, and admits only 20 visitors a second while its line seems full. A door cannot tell a stranger from an owner.

**Tried and failed.** Nothing new. [The pool](../session-pool.md) and [full doors](../full-doors.md) have the earlier attempts.

**Test.** `session.TestManySlowlyAcknowledgedPagesHoldUpNobody` is expected to fail. It shows the first half.
