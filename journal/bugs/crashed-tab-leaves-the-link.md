# crashed-tab-leaves-the-link

State: fixed. Rank 2. Harm: exposure.

When a tab of Chromium crashed, a dump of its memory with the page's secret link stayed in the member's everyday Chromium folder.

**Found by.** An independent test of the browser, by a model.

**How it showed.** A page ran out of memory, and the link was in a `.dmp` file after the browser had closed.

**Cause.** No flag turns Chromium's crash handler off, and its folder does not follow the profile's.

**Fix.** `BREAKPAD_DUMP_LOCATION` puts dumps into the profile in memory. The limit for core files is zero, for the browser and for `wick browse`.

**Tried and failed.** Giving the browser its own XDG folders was rejected. A program that it starts for a download would inherit them, and lose what it stores there.

**Elsewhere.** Firefox is told to keep downloads off the list of recent files. That setting and the limit for core files have no test, and Google Chrome was not tried.

**Cost.** None.

**Test.** `browser.TestACrashedTabIsDumpedOnlyInMemory`, which fails without the fix. The script that first showed it passes on real routers, with and without its control, in one run each.
