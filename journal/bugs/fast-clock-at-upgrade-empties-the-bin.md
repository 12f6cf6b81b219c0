# fast-clock-at-upgrade-empties-the-bin

State: fixed. Rank 2. Harm: lost data.

If a second router's date was a month ahead when it first ran this release, it emptied its bin at once.

**Found by.** Reading the fix of [slow-clock-empties-the-bin](slow-clock-empties-the-bin.md), by a model.

**Cause.** A leap is judged against a note of the clock, and earlier releases left none.

**Fix.** Without a note, a file that seems over 30 days old is taken for the sign of a leap. The leap then counts from the newest file's date. Spools use the same rule.

**Cost.** A copy with such a file, or with a deletion that has long waited for `wick confirm`, keeps its files for up to 30 days more, once.

**Tried and failed.** The first version wanted 32 days, and a reviewer lost a file at 31. Always counting from the newest file was weighed and not built. It would delay the erasures of nearly every copy at its upgrade.

**Test.** `mirror.TestAClockThatIsFastAtTheUpgradeEmptiesNoBin`.

**Since then.** [History by evidence](../history-by-evidence.md) has replaced the code and the tests of this fix. The guard is now `history.TestAnOverwrittenFileIsSealedAndNeverErased`.
