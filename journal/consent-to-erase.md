# Consent to erase

**Partly gone.** [History by evidence](history-by-evidence.md) has since replaced the wait for a confirmation. Only the rule for a full disk remains, and [has its own flag](bugs/confirm-also-erases.md).

[The bin](bin.md) used to erase on two guesses: that a single deletion was meant, and that new files matter more than old ones on a full disk. Both could destroy a last copy. Now `wick confirm` is the member's consent to both.

| Option | Verdict |
| --- | --- |
| Better guesses, by the number and times of deletions | Built twice. Each left a smaller accident that passed. |
| Keep deletions until confirmed, but let them give way to a full disk | An accident that fills the disk would still erase the last copy. |
| Keep everything for its time, and let a confirmation free what came before it | Chosen. It needs no new message, since the edition already says up to which change the member has confirmed. |
| Also keep every replaced version until confirmed | [It keeps withdrawn sentences for good](bugs/overwritten-file-passes-for-an-edit.md). |
| Also keep every version of a busy file | [No disk can](bugs/busy-file-loses-versions.md). |

Only the chosen option was run. On a disk of 6 MiB, a follower with a deleted file of 4 MiB left out a new one of 4 MiB, restored the deleted one, and took the new one within a minute of the confirmation.
