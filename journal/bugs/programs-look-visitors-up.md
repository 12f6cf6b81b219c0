# programs-look-visitors-up

State: open. Rank 3. Harm: exposure.

A published server on an unusual port that looks up its visitors' names tells your provider of each visit.

**Found by.** The project's own notes on an earlier release. ngIRCd made three look-ups for three visits.

**Cause.** Only 127.0.0.1 has a name on every machine, and [programs trust it](visitors-come-from-loopback.md). So a program gets it only by the member's word, which wick asks for on the usual ports of such servers.

**What to try.** Root could name the visitors' addresses in `/etc/hosts`, which a Debian package may not edit. Then the usual ports would not need 127.0.0.1 either.

**Tried and failed.** Nothing was built. The program asks the resolver by itself, and a router without root can choose only the address. Giving every program 127.0.0.1 ends the look-ups, and gives visitors all that programs keep for localhost, which is worse.

**Test.** `program.TestLookingAVisitorUpAsksNoNameServer`, which is expected to fail.
