# reader-floods-past-the-guards-window

State: fixed. Rank 2. Harm: exposure.

One reader could make an owner change its guard within two minutes, by sending hellos faster than the owner's line carried them. Each new guard gives observers another chance.

**Found by.** A model that had not built [admission](../admission.md).

**Cause.** There were three ways round the guard's window. These are runs in virtual time, of 100 to 130 s.

| The reader | Why that worked | Runs in which the guard moved | After the fix |
| --- | --- | --- | --- |
| Leaves each hello of 0.9 or 3.5 kB after 100 ms, on 256 kbit/s or 2 Mbit/s | That freed its place, but a closed flow still sends up to 4 KiB | 8 of 8 | 0 |
| Sends 65 long hellos as a leg's first, on 256 kbit/s or 1 Mbit/s | They held each other up, so the leg seemed long, and got a long leg's large window for good | 9 of 32 | 0 |
| Sends 3,800 tiny ones a second, on 50 Mbit/s | The leg had room, but a holder reads only 2,000, and dropped its own test | 1 of 3 | 0 |

**Fix.** A hello keeps its place until the holder has answered it, or for 30 s. A leg counts as no longer than its handshake took. A test has no verdict if the holder has dropped a hello meanwhile.

**Cost.** A holder replies to a hello whose reader has left, and hears of that up to a leg's round trip later. A hostile guard can avoid a test by such a flood, as it already could by saying that it is full.

**Test.** `node.TestOneReadersHellosMoveNoGuard`, `door.TestAHelloKeepsItsPlaceAfterItsReaderHasLeft` and `owner.TestAPingThatTheHolderItselfMayHaveDroppedConvictsNoGuard` fail without the fix.
