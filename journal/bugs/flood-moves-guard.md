# flood-moves-guard

State: fixed. Rank 2. Harm: exposure.

Whoever could overwhelm a site's heralds, which every member knows, could make the owner change guards. Each change gives observers another chance.

**Found by.** [A reading of the code](../network-lesser-finds.md), by a model that had not written it. A door takes 4,000 hellos a second. No such flood has been played.

**Cause.** An owner tests its guard by a ping through its heralds, and cannot tell where a ping was lost.

**Fix.** Beside its second ping, an owner sends each herald a control, which a flooded door drops like any hello. It blames the guard only if most of them were answered. Otherwise the test still counts towards bringing in the fallback heralds.
A ping by a herald that no beacon names was not built, since its tether would warn the guard of the test. [A guard or an entry that is itself overwhelmed](overwhelmed-guard-is-left.md) is still left.

**Cost.** Up to eight controls for each second ping. Half of a site's heralds could shield a hostile guard. Heralds that lose only some hellos can still, by chance, lose every ping and answer most controls: by arithmetic, in under one test of a hundred with eight heralds.

**Test.** `owner.TestHeraldsThatPassNoPingMoveNoGuard` failed before. Silent heralds stand in for flooded ones.
