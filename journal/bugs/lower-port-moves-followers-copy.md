# lower-port-moves-followers-copy

State: open. Rank 2. Harm: availability.

If a block gets a folder on a lower port, or loses its lowest, a follower copies the other folder anew and resets its downloads. Its earlier copy lies in the bin meanwhile.

**Found by.** A reading of the code, by a model.

**Cause.** Where a copy lies, and under which name its numbers are stored, depends on whether its folder is the lowest.

**Tried and failed.** No fix was tried, for lack of time. Places and numbers should go by the port alone, which changes two stored formats.

**Test.** `home.TestACopyStaysInItsPlaceWhenALowerPortIsServed`, which is expected to fail.
