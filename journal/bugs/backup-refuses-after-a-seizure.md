# backup-refuses-after-a-seizure

State: fixed. Rank 3. Harm: wrong answer.

On a new router, after you had revoked a reader and made new links, `wick backup` refused to replace the old file and advised a restore, which changed nothing. No release had this.

**Found by.** An independent test of this release's fixes, by a model.

**Cause.** The refusal had one advice, though a restore brings no reader from before new links.

**Fix.** It now says that the link has ended, and advises `wick link add`, or `--force` once. The refusal stays: such a router looks like one that came back from paper, for which the old file has the only list of its readers.

**Elsewhere.** [The router that made the old file](backup-refuses-after-revoking-and-new-links.md) is not refused.

**Cost.** None.

**Test.** The script `give-up` of `cmd/wick` fails without the fix. The finder's script asks for no refusal at all, so it still fails.
