# old-disk-boxes-for-a-lost-phrase

State: not shown. Rank 3. Harm: lost data.

A disk from before `wick keys remove --new` locks new secret links for the phrase that was lost.

**Found by.** The model that fixed [new-phrase-opens-no-secret-link](new-phrase-opens-no-secret-link.md), by reading that fix. It is most likely real, but nobody has tried to show it, and the project has no test of it.

**Cause.** That disk knows only the earlier phrase.
