# other-holder-resets-an-answer

State: open. Rank 2. Harm: availability.

If one of a site's two routers is cut off while the other stays in reach, a page or download from it is reset after 9 s, provided that the other's answer differs. A UDP conversation is reset after 25 s. With one router, both would wait for three minutes.

**Found by.** A review of the project's history, by a model.

**How it showed.** `e2e.TestADownloadOutlastsALongSilenceThoughTheOtherAnswerDiffers` cuts a holder off for 44 s.

**Cause.** A reader cannot tell a dead holder from one that is cut off, and must never join two different answers. It gives up so that its program can ask the holder that is there.

**Tried and failed.** In one silence a reader cannot both wait three minutes and reset within 9 s, and the manual promises both. Waiting would hang every changing page for 226 s when a holder dies, which **takeover** forbids. A UDP conversation must likewise move within 30 s.
Both longer waits were built, and played among eight routers in virtual time. The table counts the downloads of 10 that outlasted a cut.

| The reader waits | Cut for 6 s | 9 s | 12 to 20 s | 24 s | 30 or 44 s | If the holder has died |
| --- | --- | --- | --- | --- | --- | --- |
| 9 s, as now | 10 | 8 | 0 | 0 | 0 | A reset after 11 s |
| 25 s | 10 | 10 | 10 | 2 | 0 | A reset after 25 s |
| Without limit | 10 | 10 | 10 | 10 | 10 | Nothing in 3 minutes |

Even the wait of 25 s failed `e2e.TestAnAnswerThatDiffersIsNeverJoined` in 10 of 10 runs, since the manual promises 9 s. Neither was kept.
The resets that had no such reason [are gone](slow-holder-is-taken-for-lost.md).

**Test.** The test above is expected to fail.
