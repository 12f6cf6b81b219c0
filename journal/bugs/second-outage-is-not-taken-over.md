# second-outage-is-not-taken-over

State: fixed. Rank 3. Harm: availability.

At a site with two routers, a download gets the other router's help only once. If its own router dies after an earlier outage, it waits for nearly four minutes and fails.

**Found by.** A review of the promises against the fixes, by a model.

**How it showed.** It is the cost of [second-outage-two-holders](second-outage-two-holders.md). Before that fix such a download was reset after 9 s, even if its holder came back. The audit's check **takeover** counts the wait as a breach, and was left as it is.

**Cause.** The first outage uses up the one request that the other holder may get, since a request may reach each run of a holder only once.

**Tried and failed.** Keeping the stand-in with a window of 0 mended the simulated case, and was undone because it [cut downloads short](parked-stand-in-truncates-download.md). Asking a holder again under a new id would break the promise of at most once. A holder that has restarted could be asked, but a reader cannot tell it from one that has forgotten the stream.

**Fix.** [A takeover is now a retry above the session](../takeover-by-retry.md). A folder's download goes on with a request for the remaining range, at any holder and as often as needed. A program still gets a request only once at each holder, which is a stated limit. If all have had it, the connection is [reset after 25 s of silence](second-outage-resets-an-answer.md), and no longer after 226 s.

**Test.** `e2e.TestADownloadFromAFolderMovesAsOftenAsNeeded` and `e2e.TestASecondOutageAtAProgramIsOutlastedOrSoonBreaks`.
