# erasure-leaves-the-text-under-a-links-name

State: fixed. Rank 1. Harm: exposure.

`wick history erase` said that a text was erased, but the bin still had it under the name that a symbolic link gave it.

**Found by.** An independent test of folders and copies, by a model, on real routers.

**Cause.** A copy stores a linked file under each name, and an erasure went by name alone.

**Fix.** An erasure also takes versions with the same hash that ended within a minute of an erased one. If the bin has the text under any other name, the command names that and exits with 1. A restore now also says when versions of its time were erased.

**Cost.** A true copy that was deleted in the same minute is erased too.

**Tried and failed.** Erasing every version with that hash was weighed, but would take other paths' history. Only naming the twins would leave the text there by default.

**Test.** `mirror.TestAnErasureTakesATextUnderALinksNameTooAndNamesOtherPaths`.
