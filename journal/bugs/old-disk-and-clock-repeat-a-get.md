# old-disk-and-clock-repeat-a-get

State: open. Rank 3. Harm: wrong answer.

If a holder restarts from an old disk with its clock set back, somebody who recorded a visitor's first packet can make the service see that plain `GET` once more.

**Found by.** The project's own tests and measurements, as a known issue of 0.3.1.

**How it showed.** It was argued in [early data](../early-data.md#left-open), and a test now shows it.

**Cause.** The floor against replays rests on the clock and on one file, and both go back.

**Tried and failed.** Such a holder is in exactly the state in which it first accepted the hello, so no rule of its own can tell the two apart. The hello would have to carry something that is new in each run of the holder, which the reader can learn only by the round trip that early data saves, or by a directory message for each start. Only requests that are safe to repeat are sent early.

**Test.** `session.TestARecordedHelloIsNotServedAfterAnOldDiskAndAClockThatWasSetBack` is expected to fail.
