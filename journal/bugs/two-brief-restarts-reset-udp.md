# two-brief-restarts-reset-udp

State: fixed. Rank 3. Harm: availability.

A UDP program that never answers, such as a log's collector, lost its visitors at its second restart, however brief both were.

**Found by.** An independent test of clients, by a model, on real routers. No release had it.

**Cause.** The fix for [udp-stays-with-a-lost-program](udp-stays-with-a-lost-program.md) counted 5 s from the first refusal, and only an answer ended that count.

**Fix.** A datagram that is not refused within 2 s ends it too.

**Cost.** A lost program on another machine keeps its visitors if that machine's refusals are over 2 s late.

**Tried and failed.** Nothing.

**Test.** `program.TestTheRestartsOfASilentProgramDoNotAddUp` fails without the fix.
