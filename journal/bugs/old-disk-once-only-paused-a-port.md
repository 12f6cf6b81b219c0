# old-disk-once-only-paused-a-port

State: not shown. Rank 3. Harm: checks.

In one run of a script, a copy from before `wick renew` paused a port that had been taken back, where it should have dropped it. Readers were kept out all the same.

**Found by.** Repeated runs of the script `disk-from-before-renew` of `cli` on crowded cores, in 1 of 72.

**The try.** A form that would print the stamp and the state passed 300 runs of 300. We guessed that the friend had brought back the port which another copy resumed, but 22 runs with pauses to let it do so all passed.
A copy that is made within one tick of the last write, or whose stamp is empty, is not known to be one, and would do the same. Neither was seen.

**Test.** The script, unchanged.
