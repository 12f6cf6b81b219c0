# slowest-lines-keep-a-queue

State: open. Rank 3. Harm: availability.

On a line of 250 kbit/s or less, a new tunnel that is kept full can delay the household's other packets by up to 0.3 s.

**Found by.** Putting back [a test that had been loosened](weaker-tests.md), which let a third of its draws fail without naming a bug.

**How it showed.** One tunnel fills a simulated line with a buffer of 1 s, and the median wait from 8 to 28 s is judged. It should be under 20 ms, or under half a packet where that takes longer.

| Line | Seeds of 100 that fail | Their median waits |
| --- | --- | --- |
| 128 kbit/s | 18 | 47 to 311 ms |
| 250 kbit/s | 14 | 24 to 36 ms |
| 0.5, 1 and 2 Mbit/s | 0 | |

**Cause.** It is not traced, and no fix has been tried. [A standing queue after stalls](stalls-leave-a-standing-queue.md) looks alike.

**Test.** `tunnel.TestTheSlowestLinesAreNotFloodedAtFirst` is expected to fail. It fails outright if over a third of its draws show the bug.
