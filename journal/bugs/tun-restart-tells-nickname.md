# tun-restart-tells-nickname

State: fixed. Rank 2. Harm: exposure.

After `wick tun` was restarted, a program that had kept a site's address told that site the member's nickname for it.

**Found by.** An independent test of the ways in, by a model.

**How it showed.** Three of curl's four requests arrived with the nickname as their `Host`.

**Cause.** Only a lookup in the same run put the filter on a connection.

**Fix.** A nickname has [an address of its own](tun-nickname-sticks.md), and such an address leads nowhere once it is forgotten.

**Elsewhere.** The same holds for an address that has dropped out of the 4,096 that are remembered.

**Cost.** After a restart such a program gets "No route to host" until it looks the name up again.

**Test.** `tun.TestANicknamesAddressLeadsNowhereAfterARestart` fails without the fix. The finder's script passed once with its trigger and once without.
