# plans-outside-ci

State: open. Rank 3. Harm: checks.

CI leaves out seven of the audit's plans, so a change can break one of them unnoticed.

**Found by.** A review of the journal and the history, by a model, which found it in the script of CI and [the audit's manual](../../docs/audit.md) but on no list of bugs.

**Which.** They are `full`, `crowds`, `merges`, `histories`, `inboxes`, `old-disks` and `seizure`. The service for visitors has also never run under systemd.

**Cause.** Together they take 20 minutes of one of CI's four places for plans. `crowds` and `merges` can also fail on open bugs, [one of which](edit-after-a-full-disk-is-refused.md) the audit has no name for.

**The try.** Each was [played on fresh seeds](../fresh-seeds.md#after-070). `old-disks` and `seizure` take 100 s each, and would fit beside the real mesh. They were not added, since every plan on real processes is one more chance that a right commit is refused.

**Test.** `internal.TestCIPlaysThePlansOfEveryFeature`, which is expected to fail.
