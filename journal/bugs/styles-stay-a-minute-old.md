# styles-stay-a-minute-old

State: open. Rank 3. Harm: wrong answer.

For up to a minute after you edit a style, script, font or picture, a browser that has it shows the old one, unless the reader reloads.

**Found by.** A comparison of the promises of 0.4.0 and 0.5.0, by a model.

**Cause.** Since 0.5.0 a folder sends these with `max-age=60`, which [saves later pages a round trip](../later-pages.md).

**Fix.** None has been tried, for lack of time. `no-cache` would end it at that price. `wick browse` goes by the same field to check a page's parts ahead, so it would have to change too.

**Test.** `folder.TestABrowserAsksForEveryFileEachTime`, which is expected to fail.
