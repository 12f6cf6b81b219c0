# stop-hangs-a-download

State: not shown. Rank 3. Harm: availability.

A download from a folder fails only 3.5 minutes after its router has stopped, where 0.6.0 promised 30 s.

**Found by.** A review of the journal and the history, by a model, which found it in commit df7e228f but on no list of bugs.

**Cause.** The reader waits on purpose, so that a download outlasts a reboot. A router that stops does not say whether it will return.

**Why no test shows it.** Nobody has tried to write one yet.
