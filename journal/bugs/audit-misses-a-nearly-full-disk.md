# audit-misses-a-nearly-full-disk

State: fixed. Rank 3. Harm: checks.

The audit blamed an inbox that rightly called itself full.

**Found by.** `audit/power-loss --plan outside-inboxes --seed 837957702`, with 3 of 168 sendings. They came as the script filled the disks, and 1.3 to 3.9 s before the audit noted that.

**Cause.** An inbox leaves 256 MiB or a twentieth of its disk free, whichever is less. The audit noted a disk only once it saw under 16 free blocks there. A disk that has been filled can stay above that for seconds.

**Fix.** It also records when a disk has less room than that. This counts only if the same disk is seen full within 6 s, and only for a sending that says that this router has no room.

**Cost.** A false report of a full disk would pass in those 6 s.

**Tried and failed.** At first it excused only the inbox's own word. In a replay, the system refused a sender 286 kB on such a disk, 3.3 s before the audit called that full. That disk has 64 MB, so under 3 MB were free; the record does not say how much.

**Test.** Three planted cases in `audit/check/features_test.go`. Any other failure on such a disk is still a breach.
