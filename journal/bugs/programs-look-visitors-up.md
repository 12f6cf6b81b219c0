# programs-look-visitors-up

State: fixed. Rank 3. Harm: exposure.

A published server on an unusual port that looked up its visitors' names told your provider of each visit.

**Found by.** The project's own notes on an earlier release. ngIRCd made three look-ups for three visits.

**Cause.** Only 127.0.0.1 has a name on every machine, and [programs trust it](visitors-come-from-loopback.md).

**Fix.** `sudo wick visitors`, which the Debian package's service runs, names each of the visitors' addresses in `/etc/hosts`. The usual ports of such servers then need no 127.0.0.1 either. Without that step an ordinary user's router refuses the program, until its member insists. [One case is left](roots-router-leaves-visitors-nameless.md).

**Tried and failed.** Giving every program 127.0.0.1 ends the look-ups, and gives visitors all that programs keep for localhost, which is worse.

**Cost.** Fourteen lines in `/etc/hosts`, which removing the package takes out. A program that asks a name server without reading that file is not helped.

**Test.** `program.TestLookingAVisitorUpAsksNoNameServer` and `visitors.TestPreparingTwiceAndUndoingLeavesTheMachineAsItWas`.
