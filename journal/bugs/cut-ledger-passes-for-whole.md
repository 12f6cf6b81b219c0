# cut-ledger-passes-for-whole

State: not shown. Rank 2. Harm: wrong answer.

If a second router's ledger of a day is cut short, a restore may succeed without some files.

**Found by.** The model that fixed [unread-ledger-restores-part-of-a-site](unread-ledger-restores-part-of-a-site.md), by reading that fix. It is most likely real, but nobody has tried to show it, and the project has no test of it.

**Cause.** Only a ledger that is missing or cannot be read is noticed.
