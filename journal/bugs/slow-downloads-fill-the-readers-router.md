# slow-downloads-fill-the-readers-router

State: open. Rank 3. Harm: availability.

A router whose programs read 200 downloads slowly takes about 150 MiB, where its budget is 128.

**Found by.** An independent test of the clients under faults, by a model.

**How it showed.** Three runs on real routers gave 142, 145 and 153 MiB. Ten downloads took 63 MiB, and 50 took 91.

**Cause.** `readerStock` is 64 MiB, which is all that the budget leaves beyond an idle router, and slow readers fill it. Each stream's least window and the collector's room come on top.

**What to try.** A smaller stock, or a window that follows how fast the program reads. Either needs fast downloads to be timed again. No fix has been tried.

**Test.** `session.TestSlowDownloadsLeaveTheirReadersRouterRoomInItsBudget` is expected to fail. The buffers alone have 71 MiB there.
