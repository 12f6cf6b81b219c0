# styles-stay-a-minute-old

State: fixed. Rank 2. Harm: wrong answer.

For up to a minute after you edited a style, script, font or picture, a browser that had it used the old one, even with a new page.

**Found by.** [A comparison of the promises](../stronger-promises.md), by a model.

**Cause.** 0.5.0 sent these with `max-age=60`, which [saved later pages a round trip](../later-pages.md).

**Fix.** A folder sends `no-cache` with every file. `wick browse` asks about a site's shared parts along with every page, and no such check outlasts the next page.

**Cost.** Each page in `wick browse` brings up to 12 small requests, also within the minute. Another browser, or a picture that is not among those 12, pays a round trip again. In one visit each of `BenchmarkReading` on a busy machine, with a round trip of 0.78 s, two later text pages took 1.01 and 1.00 s in Chromium, and 0.90 and 0.88 s in Firefox. The old build was not run beside it.

**Tried and failed.** Nothing.

**Test.** `folder.TestABrowserAsksForEveryFileEachTime` and `browser.TestTheGateAsksAboutSharedPartsAlongWithAPage`, which fail without the fix.
