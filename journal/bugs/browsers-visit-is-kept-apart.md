# browsers-visit-is-kept-apart

State: fixed. Rank 3. Harm: availability.

In `wick browse`, Chromium's later pages never gained from their visit, and Firefox's only from the third page on. Each took a round trip more.

**Found by.** Timing real browsers once visit keys were on, by a model.

**Cause.** The router keeps a browser's request out of every visit unless it shows that its own site made it, and Chromium sends no referrer. The gate knows better and names the visit, but that overrode only one of the two rules.

**Fix.** A request whose visit the gate has named is always part of it.

**Test.** `e2e.TestABrowsersLaterPageTakesOneTripOnlyInTheVisitThatItsGateNames` fails without the fix.
