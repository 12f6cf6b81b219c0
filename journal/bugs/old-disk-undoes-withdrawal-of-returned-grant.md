# old-disk-undoes-withdrawal-of-returned-grant

State: fixed. Rank 2. Harm: exposure.

If a friend or folder returned to an old disk and was then taken back, a second old disk undid that without a word.

**Found by.** An independent test of the operator's tools, by a model. Its script failed two runs of two, and passed with one old disk.

**Cause.** `takeFriend` and `takePort` give a returned grant a new random notice. The sealed item has only the address of the first notice, so the heir can never give that one, and a disk from between listens for no other.

**Fix.** The sealed copy now has each grant's notices. An old disk keeps those that it lacks as *twins*, and gives them when the member takes the grant back. Across a renewal it gives their echoes, so a renewed copy still takes nothing from its original.

**Elsewhere.** The same happened to second routers' invitations, to options, to a grant that had been asked for again on the later disk, and to one that the member added by hand on both. Twins cover every grant.

**Cost.** A thief of an old disk who can still pose as the router can end its later grants. Any fix allows that, since the thief has all that the member has. Each grant takes up to 120 bytes more in the copy, so a stopping router sends 8 pages and not 4. `state.json` has version 7.

**Test.** `home.TestWhatIsTakenBackOnOneOldDiskStaysSoOnAnother` and `home.TestARenewedCopyTakesNothingLaterFromItsOriginal`.
