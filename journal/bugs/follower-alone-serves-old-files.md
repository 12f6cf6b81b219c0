# follower-alone-serves-old-files

State: open. Rank 1. Harm: wrong answer.

A follower serves the files that it has when no better holder is within reach. They may be old, and nothing tells the reader.

**Found by.** The audit, in its plan `followers`.

**How it showed.** One run of that plan with seed 9, whose routers waited for a processor 2.9 times as long as they ran, had 5 old readings in 3,118. A file of 3 MB changed every 5 s and took 8 s to fetch. The follower got no version in 22 s, was cut off, and later stood in for the first holder. A run on later code, with a wait of 1.7, had none in 3,197, which does not show that it is gone.

**Cause.** A follower that returns alone cannot tell a site that has changed from one that has not, since it sees the same messages in both cases. One that knows itself behind cannot tell whether the first holder will ever return.

**Fix.** The cases in which a better holder was up are mended, each under its own name. This one remains.

**Tried and failed.** These were weighed and not built. Never serving alone ends the promise that a folder stays up while any holder does, just when the first is lost for good. Storing each edition in the mesh would tell every member when a writer works. A warning in the reply would tell readers which holder answers, and when the others are off.

**Test.** `holders.TestAFollowerThatReturnsAloneServesNoOldFile`, which is expected to fail.
