# sites-recognise-a-reader

State: open. Rank 3. Harm: exposure.

Two sites that compare notes can tell that they have the same reader, so one that knows you by your link can recognise you at the other. A site that works with one router in twenty names about one reader in twenty.

**Found by.** The project's own leak studies.

**How it showed.** Among 100 other visitors, two sites pick the same reader 93% of the time by its entry, and every time with its round trips ([run L](../figures/leaks.md#runs)). With observers, a site names its reader 1 time in 21 (run A).

**Cause.** A reader keeps one entry, so that few routers ever get the chance to watch it, and every site learns that entry. An observer that is the reader's first hop also sees the site's answer pass.

**Tried and failed.** [A model](../busy-owners-named.md#two-sites-and-one-reader) found that only random heralds with heavy padding stop the recognition, and the median page would then take 1.45 s. Among 1,000 routers, run L gives 62% by the entry and 91% with round trips. Sending answers back by the heralds (`--by-herald`) hides the entry, but that run's 1% proves nothing: the analysis reads only flows that go straight to an entry. Nothing was built. That is a price and no proof that it cannot be done, so this is a bug and not a limit.

**Test.** `traffic.TestTwoSitesRecogniseAReader`, which is expected to fail.
