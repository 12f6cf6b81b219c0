# nickname-loses-its-address

State: fixed. Rank 1. Harm: wrong answer.

A nickname for one of a block's numbered addresses led to the block's first address in `wick connect`, forwards, `wick mirror` and package `mesh`.

**Found by.** An independent test of connections, by a model.

**How it showed.** With a nickname for `7.LINK`, four of six ways in showed the site at address 1.

**Cause.** Commands turned a name into a link, which has no number. The router took the number from the name as typed, before the nickname was expanded.

**Fix.** Both expand the nickname first, and keep its labels.

**Tried and failed.** Nothing.

**Elsewhere.** Short forms such as `7.library` keep their number too, in every command that takes a destination.

**Cost.** A forward that 0.3.1 stored under such a nickname has the wrong host, and must be added again.

**Test.** `daemon.TestANicknameLeadsToItsOwnAddress` and `TestANameKeepsItsAddressNumber` in `cmd/wick`, which both fail on 0.3.1. The finder's script passed in two runs with its trigger, and in one without.
