# programs-look-visitors-up

State: open. Rank 3. Harm: exposure.

A published server on an unusual port that looks up its visitors' names tells your provider of each visit.

**Found by.** The project's own notes on an earlier release. ngIRCd made three look-ups for three visits.

**Cause.** Only 127.0.0.1 has a name on every machine, and [programs trust it](visitors-come-from-loopback.md). So only the usual ports of such servers get it, unless the member adds `--from 127.0.0.1`.

**What to try.** Root could name the visitors' addresses in `/etc/hosts`, which a Debian package may not edit. Then the usual ports would not need 127.0.0.1 either.

**Test.** `program.TestLookingAVisitorUpAsksNoNameServer`, which is expected to fail.
