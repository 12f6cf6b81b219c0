# day-keys-stop-the-router

State: fixed. Rank 2. Harm: crash or hang.

Damage to two bytes of the file `day-keys` kept a router from starting, although those keys can be drawn again.

**Found by.** [An independent test of the one round trip](../round-trip-lesser-finds.md), by a model.

**Cause.** The file has no checksum, so a damaged version passed for a later release's.

**Fix.** A later version must have its header twice, which damage does not bring about. Any other header is read as version 1, and keys that do not fit their beacon are replaced as before.
A damaged `hiding.state`, `early.json`, `volume.json` or `network.json` still stops the start with advice, since what those hold cannot be made again.

**Cost.** None. The files of version 1 are unchanged.

**Test.** `daemon.TestDamagedDayKeysStopNoRouterButNewerOnesDo` fails without the fix.
