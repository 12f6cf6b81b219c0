# revoked-download-trickles-on

State: fixed. Rank 3. Harm: availability.

On full links, a reader whose link had been revoked went on getting a trickle of what had already left the site, and was reset only after over a minute.

**Found by.** The audit's check **revoked**, in the plan `rough`.

**How it showed.** In one run of `rough --seed 4410982` on starved cores, a download of 1 MiB got 19 kB in all, and ended 83 s after its link was revoked. Other runs had no such breach.

**Cause.** Each router sends the last 4 KiB of a closed flow before it passes the close on. Those bytes kept the flow's class, so on a full link they went as a download's trickle, at each hop in turn. In a model of one such link that took 6 s. The real run was not traced hop by hop, so it may have had a second cause.

**Fix.** A closed flow's last bytes go first, as the first 5 KiB of any new flow do.

**Tried and failed.** The first guess was that the reset waits behind the whole download. A test showed that the holder closes the flow, which drops all but such last bytes.

**Elsewhere.** Every reset and every break on a full link waited in the same way, and now does not.

**Cost.** Up to 4 KiB of each closed flow pass shorter transfers.

**Test.** `flow.TestTheLastBytesOfAClosedFlowDoNotWaitForShorterTransfers` fails without the fix. The audit's breach was too rare to show the fix.
