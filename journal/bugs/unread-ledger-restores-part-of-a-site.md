# unread-ledger-restores-part-of-a-site

State: fixed. Rank 2. Harm: wrong answer.

If a second router could not read a day of its ledger, or had lost it, a restore succeeded without the files that had changed on that day.

**Found by.** An independent test of operators' tools, by a model, on real routers.

**Cause.** A file that could not be opened or read counted as empty, and nothing said which days there had been.

**Fix.** A read error makes every restore unsure. The book lists the ledger's days, whose files are now emptied and never removed. A day that is gone makes all earlier times unsure.

**Cost.** An empty file stays for each day with a change. A file that is cut short has [its own entry](cut-ledger-passes-for-whole.md).

**Tried and failed.** Nothing.

**Test.** `history.TestALedgerThatCannotBeReadIsNotTakenForEmpty` and `history.TestARestoreNoticesADayThatTheLedgerHasLost`.
