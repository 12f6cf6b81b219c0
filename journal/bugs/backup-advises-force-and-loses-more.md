# backup-advises-force-and-loses-more

State: fixed. Rank 1. Harm: lost data.

A refused backup named one dead link and advised `--force`, which also gave up another site's claim, port and reader, and a nickname.

**Found by.** An independent test of the fixes to backups and commands, by a model.

**How it showed.** A new router took one of two sites over from paper, with new links and one reader fewer, and did as the refusal said. The only backup lost all the rest.

**Cause.** The comparison stopped at the first gap. That did less harm while the advice was always a restore, which brought everything. The advice to force for a link that no restore brings came later.

**Fix.** The refusal names every gap. It advises `--force` alone only if a restore would bring none of them.

**Elsewhere.** The refusal for missing keys also offered `--force` and named nothing else. It now names the rest too. `keys remove` shares the check.

**Cost.** The message is as long as the list of gaps.

**Test.** `backup.TestABackupTakesThePlaceOfNoFullerOne`, and `give-up.txtar` in `cmd/wick`, which fails without the fix.
