# dark-command-waits-unexplained

State: fixed. Rank 3. Harm: availability.

While most of the mesh was out of reach, as during an upgrade, `wick rekey` or `wick publish` said for five minutes that it waited for a friend, although friends were up.

**Found by.** The fault script of an owner who upgrades first, by a model. It gave up after 90 s.

**Cause.** A dark site announces nothing, and only `wick status` and `wick doctor` said so.

**Fix.** A command that waits for the mesh says after 2 s that a site is dark, and that its changes wait.

**Cost.** None.

**Tried and failed.** Nothing.

**Test.** `e2e.TestADarkSiteSaysSoAndTheRemedyReleasesWhatWaited`.
