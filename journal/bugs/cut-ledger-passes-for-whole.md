# cut-ledger-passes-for-whole

State: fixed. Rank 2. Harm: wrong answer.

If a second router's ledger of a day was cut short, a restore succeeded without some files.

**Found by.** The model that fixed [unread-ledger-restores-part-of-a-site](unread-ledger-restores-part-of-a-site.md), by reading that fix.

**Cause.** Only a ledger that was missing or could not be read was noticed.

**Fix.** A note beside each day's file has a size that the file has had durably. A shorter file counts as another day from then on, so the book finds that one of its days is gone, and earlier times are unsure. The cut is noted before any new line could hide it, and an erasure lowers the size before it rewrites the file.

**Not chosen.** Sizes in the book itself. That is stored while lines still wait for the disk, so a power cut would have passed for a loss.

**Cost.** One small file for each day with a change, and one write to it for each sync of the ledger, with no further sync. Bytes that change within a file of the same size are still not noticed.

**Test.** `history.TestARestoreNoticesADayOfTheLedgerThatIsCutShort`.
