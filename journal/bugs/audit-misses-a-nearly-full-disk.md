# audit-misses-a-nearly-full-disk

State: fixed. Rank 3. Harm: checks.

The audit blamed an inbox that rightly called itself full.

**Found by.** `audit/power-loss --plan outside-inboxes --seed 837957702`, with 3 of 168 sendings. They came as the script filled the disks, and 1.3 to 3.9 s before the audit noted that.

**Cause.** An inbox leaves 256 MiB or a twentieth of its disk free, whichever is less. The audit noted a disk only once it saw under 16 free blocks there.

**Fix.** It also records when a disk has less room than that. This excuses only an inbox's own word that it is full.

**Cost.** None.

**Test.** Two planted cases in `audit/check/features_test.go`. Any other failure on such a disk is still a breach.
