# removed-nickname-is-told

State: fixed. Rank 2. Harm: exposure.

A site heard its reader's nickname for it, if the reader removed that nickname while a connection was open.

**Found by.** An independent test of clients and connectors, by a model.

**How it showed.** The second request on one connection had the nickname as its `Host`.

**Cause.** The nickname was looked up anew for each field, and a name that was no nickname passed as it was.

**Fix.** A visit keeps the meaning that its nickname had at the start.

**Elsewhere.** That also covers a nickname that is given to another site, and the addresses that `wick tun` has handed out.

**Cost.** None.

**Test.** `discreet.TestANicknameKeepsItsMeaningWhileAVisitLasts`, which fails without the fix. The finder's script passes with and without its trigger.
