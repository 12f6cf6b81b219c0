# Publishing a change

In 0.5.0 the first holder served an edit as soon as its disk had it, and told followers afterwards. If it failed in between, a reader who had seen the edit got the version before from a follower, for as long as the first holder stayed off.

## The rule

A change is *published* once each follower has it, or a friend has stored a signpost that stops that follower. No holder shows it before. That goes for a file, a 404, a folder's page, a list and "in step".

- A request that finds an unstamped change on the disk has it scanned, and then waits. Only requests for what has changed wait. After 20 s they get 503.
- A follower *has* a change once it has stored it and has stopped showing the version before.
- The first holder tells each follower which changes wait for nobody else. So a site's only follower shows a change as soon as it has it.
- If the first holder fails in between, followers that have all met publish what all have. One that cannot meet the others gives a notice after 10 s, and then shows the change. The notice stops every follower that has not met it or the first holder since.

No reader can bring a signpost forward. They are posted at the same times as before.

## Options

| Design | Result |
| --- | --- |
| A follower serves only under a lease from the first holder | Not built. It ends every old answer, but no follower could serve while the first holder is off |
| Post a signpost for each edit | Not built. The mesh would show when each site is edited |
| The first holder serves the version before until the change is published | Not built. It has those bytes only by a follower, and the long waits are for one that is gone |
| **Readers of a changed path wait** | Built |
| As that, but a follower refuses what the first holder has left unpublished | Tried. Two tests of failover failed: the file stayed down while a follower had it. Hence the notice |

## Cost

A reader of a file that has just changed waits until the followers have copied it, but at most about 9 s for that. If a follower has left within the last 14 s, the wait is up to 15 s. Once a signpost stands for an absent follower, further edits do not wait for it.
A file of over 1 MiB that is rewritten in place faster than that gives 503 at the first holder.
The notice is one more record in the mesh, only when a first holder fails just after an edit while one of several followers is away.

## Measurements

A fault script edited a folder with two followers for 240 s among 12 routers. Its threads share one random source, so runs of one seed differ.

| Code | Answers over 40 s older than the disk | Readings older than one already seen |
| --- | --- | --- |
| 0.5.0 | 7 of 760 | 0 of 2,350 |
| The rule | 0 of 690 | 1 of 4,440 |
| The rule, and a follower lists nothing that it does not show yet | 0 of 811 | 0 of 3,301 |

That is one run each, and shows no gain by itself: the first column also counts edits that were never published, which the rule does not change. The evidence is in the tests, which fail without the rule.

## What is left

[An edit that nobody could learn of](bugs/follower-alone-serves-old-files.md), because it was never published, or was published in another part of a split mesh. `wick mirror` then gets the last published files, and [is told so](bugs/mirror-is-up-to-date-on-a-followers-word.md).
[Four short windows](bugs/reader-goes-back-for-seconds.md) and [a leak between followers](bugs/second-routers-publish-to-each-other.md) were closed later.
