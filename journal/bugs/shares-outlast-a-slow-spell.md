# shares-outlast-a-slow-spell

State: fixed. Rank 3. Harm: availability.

After a busy line had fallen to 128 kbit/s or less for 15 s or more, pages could take a minute although it had recovered. No release had this bug.

**Found by.** An independent test of this release's fixes, by a model.

**How it showed.** A line of 4 Mbit/s with eight friends fell to 64 or 128 kbit/s for 20 s. A page of 50 KiB then took 11 to 67 s, and over 30 s in 5 runs of 8. Before [shares](../shares.md) it took 0.7 to 7.7 s.

**Cause.** By reading, shares grew by only 2% a second in each tick that ended no spell, and the line's use was compared with a rate that no longer held.

**Fix.** Shares are undone, with all that came with them: the patience and fewer pings on a swamped line, and sending the oldest lost payload first. Tunnels send as they did before.

**Tried and failed.** No mend was built. Ending shares sooner would have left their other cost, which [three changes did not remove](../shares.md#what-it-costs): pages took two to five times as long on a full line of 256 kbit/s or less.

**Elsewhere.** Nothing else lets a receiver hold a tunnel under its least rate.

**Cost.** [The bug that shares mended in part](friends-swamp-a-slow-line.md) is as it was in 0.3.1.

**Test.** `tunnel.TestFriendsSendAtFullSpeedSoonAfterASlowSpell` fails with shares. It replaces the test that was expected to fail, and checks every friend, at two rates.
