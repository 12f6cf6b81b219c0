# plans-outside-ci

State: not shown. Rank 2. Harm: checks.

CI leaves out several of the audit's plans, among them `crowds`, which often fails.

**Found by.** A review of the journal and the history, by a model, which found it in the script of CI and [the audit's manual](../../docs/audit.md) but on no list of bugs.

**The others.** For 0.7.0 they were `full`, `merges`, `histories`, `inboxes`, `old-disks` and `seizure`. The service for visitors has also never run under systemd.

**Why no test shows it.** It is a gap in the tests themselves.
