# starved-returns-by-tcp-are-late

State: fixed. Rank 2. Harm: availability.

On a long link that passed only TCP, a download could hold up all other requests for 20 to 50 s.

**Found by.** The audit's plan `return-tcp` with seed 485423929, at f66920cf. Of 720 requests 14 were late, and 2 of 815 connections broke.

**Cause.** The late requests crossed one link, whose round trip is 1.2 s, while that carried two downloads of 5 MB. A TCP connection loses nothing, and the tunnel took its stalls for a radio's.
So it raised its rate to 20 MB/s on a connection that carried 0.43, as traces of two further runs showed. Whole downloads went into the buffers, where nothing can overtake. In virtual time, one of 10 MiB made round trips of 22 s. The two connections that broke crossed that link too, and timed out when the run ended.

The other direction could then collapse too. A tunnel that finds a queue of 4 s backs off, and it judged that by round trips, although its own direction was empty.

**Fix.** A tunnel gives a TCP connection only twice what that delivered in a round trip, or 128 KiB. The same download then makes round trips of under 4 s. A tunnel backs off from a long queue only if a second of that is on the way out.
The plan draws its downloads afresh in each run, and three reruns before the fix passed. So the evidence for the fix is in virtual time.

**Elsewhere.** [One download's silence](download-fell-silent-under-faults.md) was listed here, and is not explained by this.

**Cost.** After a pause, a tunnel on TCP needs a few round trips to reach its rate, as TCP itself does.

**Tried and failed.** Nothing.

**Test.** `tunnel.TestADownloadLeavesNoLongQueueInATCPConnection` and `tunnel.TestAQueueOnTheWayBackSlowsNoSender`.
