# shares-outlast-a-slow-spell

State: open. Rank 3. Harm: availability.

After a busy line has fallen to 128 kbit/s or less for 15 s or more, pages can take a minute although it has recovered. This is new in 0.4.0.

**Found by.** An independent test of this release's fixes, by a model.

**How it showed.** A line of 4 Mbit/s with eight friends fell to 64 or 128 kbit/s for 20 s. A page of 50 KiB then took 11 to 67 s, and over 30 s in 5 runs of 8. Before [shares](../shares.md) it took 0.7 to 7.7 s.

**Cause.** By reading, shares grow by only 2% a second in each tick that ends no spell, and the line's use is compared with a rate that no longer holds.

**Tried and failed.** Nothing yet. Shares could keep their last growth, and end after some seconds with no loss. Otherwise they should be undone, since [the bug that they mend](friends-swamp-a-slow-line.md) was milder on real routers.

**Test.** `tunnel.TestSharesEndWhenASlowLineRecovers`, which is expected to fail.
