# retirement-stops-the-other-follower

State: fixed. Rank 2. Harm: crash or hang.

Retiring one of two second routers stopped the other for 15 to 17 s, and the command waited as long.

**Found by.** An independent check of clients' requests, by a model. Its script failed five runs of six.

**Cause.** The new claim ends the meeting, and the follower looked for the first holder before it had stored that claim. So it used the holders' pass of the old one. A wrong pass gets no reply, and the look waited 14 s for one.

**Fix.** Each visit checks its pass against the claim under which it is made, and uses the invitation if the pass has ended. That covers visits for files too.

**Cost.** None is known.

**Tried and failed.** Nothing. Never using the holders' pass also ends the wait, but only that pass reaches a first holder whose old disk has forgotten the invitation.

**Test.** `holders.TestAFollowerVisitsUnderANewClaimBeforeItHasStoredThat`, which fails without the fix. The finder's script passed six runs of six, in 0.9 to 1.6 s, three of them with the first router's folder unplugged.
