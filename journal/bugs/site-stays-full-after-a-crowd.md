# site-stays-full-after-a-crowd

State: fixed. Rank 2. Harm: availability.

A site on a narrow line could go on refusing all visitors as overloaded for over a minute after a crowd had left.

**Found by.** An independent test of the core, by a model, and reruns of its script. On eight real routers, a site on 2 Mbit/s was asked for 3,600 files in a minute, while three links were cut in turn.
In two of six runs, on a busy machine, every request of the next 70 s was refused.

**Cause.** A holder admitted nobody while over 4 MiB of answers waited, and that backlog could overshoot. Logs of its queues and tests in virtual time showed these faults.

- Room was kept for an answer for only 0.1 s, so a program that stalled was given every visitor that came meanwhile.
- Answers whose leg broke left the backlog, and a second one was admitted before they resumed.
- At their readers, those streams waited for up to 50 s behind new ones that the site had no room for.

**Fix.** While over 5 MiB wait and few newcomers are queued, a few at a time overtake the backlog, with up to three quarters of the leg. Room is kept for 8 s for an answer that has lost its leg.
Readers of a full site resume their accepted streams first. A visitor who gets in late is still refused within its 30 s.

After the crowd, the script asks for about half of what the line carries. Each row is four runs. None of them stayed full, so that case is shown only in virtual time.

| | Refused, of 240 asked 10 to 30 s after the crowd | Of 480 asked later | The slowest of those |
| --- | --- | --- | --- |
| Before | 52 | 0 | 42 s |
| Overtaking, room for slow programs, and resuming first | 0 | 0 | 30 s |
| No overtaking during the crowd | 21 | 2 | 51 s |
| Room for answers that are cut off, and overtakers first among their size | 24 | 3 | 32 s |
| Late visitors are refused in time | 1 | 0 | 20 s |
| **No room for slow programs, and [a few may always overtake](open-connections-shut-out-newcomers.md)** | 5 | 0 | 66 s |

The last row shared its cores with other tests. In three of its runs, some requests still took over 30 s while the backlog was worked off. That is [big-owner-backlog](big-owner-backlog.md).

**Cost.** Answers in such a backlog can wait up to four times as long.

**Tried and failed.** Counting each waiting answer at its whole size did not help. The four middle rows also kept room for 8 s for a slow program's answers. That [shut out long polls](long-polls-fill-a-busy-site.md), and was undone.
So a slow program can still be given more than its leg soon carries, which is [slow-program-takes-in-a-crowd](slow-program-takes-in-a-crowd.md).

**Test.** In `session`: `TestNewcomersAreServedSoonAfterASlowProgramHasTakenInACrowd`, `TestAnswersThatHaveLostTheirLegKeepTheirRoom`,
`TestAnAcceptedPageResumesBeforeThoseThatAFullHolderHasNoRoomFor` and `TestAVisitorWhoGetsInLateIsStillRefusedInTime`.
