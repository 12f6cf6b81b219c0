# old-disk-reopens-the-proxy

State: fixed. Rank 1. Harm: exposure.

On an old disk, a proxy password that had been changed to shut somebody out worked again, and so did a proxy that had been moved to loopback.

**Found by.** An independent test of the operator's tools, by a model.

**Cause.** The sealed copy shows every password as the same word, so no change was seen. One function held the stricter value of each setting, and knew the proxy only as on or off.

**Fix.** Each setting's row must say what holds while a later value waits. A later password gives the proxy a random one, which `wick status` tells. A hash that stays on the disk makes an edit by hand a step too. While the proxy has a password, a router that starts dials nothing until a friend has given its pages back. See [the design](../any-difference-shuts.md).

**Elsewhere.** `metrics`, `listen` and `public_addresses` had the same fault, and so had a first password. `listen` moves only to an address that the machine has.

**Cost.** With a password, the first page after a start waits for one friend's pages, up to 70 kB. `wick reload` waits for a friend as `wick set` does.

**Test.** `home.TestAnOldDiskHasEveryChangeOfASettingOrSaysSo` failed in 20 cases without it. `e2e.TestAnOldDiskNeverTakesAProxyPasswordThatWasChanged` plays the commands.
