# The bin

**Partly gone.** [History by evidence](history-by-evidence.md) has since replaced the 30 days and the thinning.

A follower or a mirror often has the only other copy of an archive. A list can be wrong in ways that no router can notice, so no list may make a copy destroy bytes at once.
Whatever a copy would delete or overwrite is moved to `.wick-mirror/bin/DAY/TIME/NAME`, and stays for 30 days. [Its history](history.md) came later, with one exception to that time. [The manual](../docs/history.md#getting-a-file-back) says how members use it.

## Options

Only the last was built, so the others have no figures.

| Option | Verdict |
| --- | --- |
| Refuse a list that drops many files | It needs a threshold, stops honest clean-ups, and misses the loss of one file. |
| Keep only dropped files | An old disk also overwrites later texts with earlier ones. |
| Keep one version of each name for each day | An old disk and an edit on the same day would push out the only good version. |
| Store versions by hash, with an index | It saves room, but a member would need wick and an undamaged index to find anything. |
| Keep every version as a plain file, under the time of its move | Chosen. `find`, `cp` and `rm` are all the tools that it needs, and the layout is its only record. |

A move is a rename, so it copies nothing. Where the disk has hard links, the old version gets its name in the bin before the new one takes its place, and visitors never find a gap.

## A full disk

[Consent to erase](consent-to-erase.md) has since replaced this order, and [a rule for leaps](bugs/slow-clock-empties-the-bin.md) the trust in the clock.

A disk's own figures mislead under quotas and compression. So a copy writes until a write fails, and only then reckons what fits. It makes room in this order:

1. It shortens unfinished files that will not fit, since those can be fetched again.
2. It erases earlier versions of the files that keep changing, the busiest first.
3. It erases the oldest files in the bin.

The bin never gives way to a file that would not fit anyway. One case does not wait for a failed write: while the disk has less than a tenth and less than 2 GiB free, a file that keeps
changing is thinned to about 20 versions. Otherwise a log would fill a disk that other programs need.

## Costs and limits

- A text that its writer has withdrawn stays on the follower's disk for 30 days, unless the member deletes it there.
- A file that changes often takes room for each version that was copied, until the disk runs low.
- Age goes by the machine's clock. A day before 2020 is taken for a clock that was not set, and never expires. A clock that jumps a month ahead empties the bin.

In three fault scripts on real routers, a follower kept all 10 later files after an old disk, caught up on a disk of 30 MB that had filled, and took a change 1 to 6 s after room was made.
