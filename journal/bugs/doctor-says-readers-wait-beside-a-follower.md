# doctor-says-readers-wait-beside-a-follower

State: fixed. Rank 3. Harm: wrong answer.

A first holder on an old disk said that its readers wait, and advised `wick confirm`, while its follower served them the later files. No release had this.

**Found by.** An independent test of this release's fixes, by a model.

**Cause.** [The new trouble](status-calls-a-silent-site-reachable.md) had one text, whether or not a follower was up.

**Fix.** With a follower up, it says that readers are left to that, and advises `wick mirror` first.

**Cost.** None.

**Test.** `doctor.TestAFirstHolderThatIsOutOfDateIsToldToMirrorItsFollower` fails without the fix. The finder's script passed once with its trigger and once without.
