# old-disk-insists-again

State: fixed. Rank 2. Harm: exposure.

On an old disk, a port had options again that had been narrowed since, such as `--insist=local,pages`, or an inbox's higher limits.

**Found by.** An independent test of the operator's tools, by a model.

**Cause.** Two lists named the fields of a port whose change gives a notice, and neither had these.

**Fix.** A change of any field but the list of files ends the port's grant. The later port then returns paused. Changes that give no notice are found by comparing the disk with later pages, and get a remark. See [the design](../any-difference-shuts.md).

**Elsewhere.** `--http`, the reader's field, `--list`, `--depot`, `--wide-leg`, `--legs`, `wick friend confirm`, a site's name and a friend's addresses went back in silence too.

**Cost.** Each change of a port's options gives a notice, and exits with 3 if no friend is up. An old disk has that port paused, where it used to lose one option.

**Test.** `home.TestAnOldDiskHasEveryChangeOfTheStateOrSaysSo` failed in 60 cases without it. `e2e.TestAnOldDiskTellsOfEachChangeThatGivesNoNotice` plays the remarks, and `home.TestAnOptionThatRelease07HasTakenBackStaysSo` the upgrade.
