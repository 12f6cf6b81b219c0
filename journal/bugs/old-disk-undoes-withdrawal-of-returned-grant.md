# old-disk-undoes-withdrawal-of-returned-grant

State: open. Rank 2. Harm: exposure.

If a friend or folder returns to an old disk and you then take it back, a second old disk undoes that without a word.

**Found by.** An independent test of the operator's tools, by a model. Its script failed two runs of two, and passed with one old disk.

**Cause.** `takeFriend` and `takePort` give a returned grant a new random notice. The sealed item has only the address of the first notice, so the heir can never give that one, and a disk from between listens for no other.

**Fix.** None has been tried, for lack of time. Each grant could also listen for a notice that derives from the router's secret and the first notice's address, which the heir can give. That has to outlast a renewed identity too.

**Test.** `home.TestAFriendWhoReturnedAndWasRemovedStaysAwayFromAnotherOldDisk`, which is expected to fail.
