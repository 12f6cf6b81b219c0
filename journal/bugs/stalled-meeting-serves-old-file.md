# stalled-meeting-serves-old-file

State: fixed. Rank 1. Harm: wrong answer.

A follower whose meeting had stalled served a replaced file for as long as that lasted, although the first holder was up and within reach.

**Found by.** The audit, in its plan `followers` on starved routers.

**How it showed.** In two of twelve starved runs, readers got versions that had been replaced 22 to 54 s earlier.

**Cause.** A follower cannot tell a stalled meeting from a failed first holder, so only a signpost can stop it. In three cases none came:

1. It had acknowledged a change without its bytes, and showed the version before. The 12 s for that stood still while the first holder was silent.
2. It counted those 12 s from hearing of the change, however late that was.
3. It had merged a signpost, and its acknowledgement was lost. The first holder took it to be shut out, and posted no more.

Each was shown in virtual time. The audit's records do not tell which of them it had met.

**Fix.** [The first holder alone keeps the time](../firm-changes.md), and a follower acknowledges a change only once it shows nothing from before. One that serves unknown to the first holder says so in the mesh.

**Test.** `holders.TestAFollowerWhoseMeetingStallsAfterTheNewsServesNoOldFile`, `holders.TestNewsThatComesLateGivesAnOldFileNoMoreTime`, `holders.TestAFollowerWhoseMeetingStallsWithASignpostAndNoBytesServesNoOldFile` and `holders.TestAFollowerWhoseMeetingStallsAfterASignpostServesNoOldFile` failed before the fix.
