# slow-start-erases-day-keys

State: fixed. Rank 2. Harm: exposure.

A router that takes over a minute to load its directory erases the day keys of all its sites. Until their next beacons, first pages take another round trip, and a later seizure shows which links they used.

**Found by.** The first run of [30,000 real routers](../growth.md#the-real-run), whose crowded machines took 30 to 110 s to load 250,000 records for each.

**How it showed.** About 42% of pages reached their holders a round trip late. For each site that was nearly all pages or nearly none. It was 1% on machines that had loaded within a minute, and 88% on those that took 72 to 75 s.

**Cause.** A minute after the start, the ring of keys frees those that no site has asked for. That minute began before the directory was loaded, so it could be over before the daemon had named its sites.
For the same reason, witnesses had no time to correct a wrong date before keys expired by it.

**Fix.** The minute counts from the first run of the router's loop.

**Test.** `daemon.TestASlowStartErasesNoDayKey` fails without the fix.
