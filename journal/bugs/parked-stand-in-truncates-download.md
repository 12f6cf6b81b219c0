# parked-stand-in-truncates-download

State: fixed. Rank 1. Harm: wrong answer.

After two outages at a site with two holders, a download without a stated length could end early and look complete. No release had this bug.

**Found by.** An independent test of an attempt at [second-outage-is-not-taken-over](second-outage-is-not-taken-over.md), by a model.

**How it showed.** curl exited 0 with 950,272 of 2,500,000 bytes, in 2 runs of 2.

**Cause.** The attempt kept a stand-in stalled for a later outage. Its program timed out and closed in good order, and the stream then moved to that shortened answer.

**Fix.** The attempt was undone. A stand-in ends when the stream's own holder is back.

**Tried and failed.** Distrusting such a stand-in's end was not built: it would still occupy a program that serves one visitor at a time.

**Elsewhere.** The same cause [reset downloads that state their length](parked-stand-in-resets-download.md).

**Cost.** A second outage is again not taken over.

**Test.** `e2e.TestASecondOutageAtAProgramIsOutlastedOrSoonBreaks` fails with the attempt. The finder's script passed without its trigger. With it, one run on cores that eight other scripts shared hit curl's limit of 200 s, with no false end, and two runs on quieter cores passed.

**Since then.** [A retry above the session](../takeover-by-retry.md) has replaced the code of this fix. The tests named here play the same case against that.
