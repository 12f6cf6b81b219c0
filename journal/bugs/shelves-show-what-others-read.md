# shelves-show-what-others-read

State: fixed. Rank 2. Harm: exposure.

Anybody who had a site's link could make it use shelves, and then tell which of its pages others had fetched in the last minutes.

**Found by.** A model that had not built [shelves](../shelves.md).

**How it showed.** Two readers crowded a calm site for six seconds. A minute later a third fetched a page of 100 KiB twice. One of the two then got that page from a shelf, and an unread one from the site.

**Cause.** An answer is shelved at its second or third request, and each reader sees how its own comes. Shelves stay open for ten minutes after their last use, and then take any repeated answer over 80 KiB. Smaller ones show only while the crowding goes on.
A reader's entry is its own word, so one can pass for two. It can also report misses until the site uses its accomplices' doors, which then see when each page is fetched. That was read from the code, and not played.

**Tried and failed.** These ways to keep both shelves and the secret were argued, and not built.

| Design | Why not |
| --- | --- |
| Shelve every answer from its first request | A piece that is there already comes sooner, as from any cache |
| Open shelves only for a true crowd | One member can fill a home line |
| Count each link apart | A crowd mostly shares one link |

**Fix.** Release 0.6.0 turned shelves off by default, and the next deleted them.

**Cost.** A crowded site without a depot serves only what its own line carries. [Safe defaults](../safe-defaults.md) has the figures.

**Test.** Shelves and their tests are gone, and [the depot](../depot.md) has taken their place. `session.TestTwoHistoriesOfReadingLookTheSameToAThirdReader` shows that it has no such leak.
