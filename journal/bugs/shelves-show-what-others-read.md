# shelves-show-what-others-read

State: open. Rank 2. Harm: exposure.

Anybody who has a site's link can make it use shelves, and then tell which of its pages others have fetched in the last minutes. They do not learn who has. `wick set shelves keep` on the site's routers prevents it.

**Found by.** A model that had not built [shelves](../shelves.md).

**How it showed.** Two readers crowded a calm site for six seconds. A minute later a third fetched a page of 100 KiB twice. One of the two then got that page from a shelf, and an unread one from the site.

**Cause.** An answer is shelved at its second or third request, and each reader sees how its own comes. Shelves stay open for ten minutes after their last use, and then take any repeated answer over 80 KiB. Smaller ones show only while the crowding goes on.
A reader's entry is its own word, so one can pass for two. It can also report misses until the site uses its accomplices' doors, which then see when each page is fetched. That was read from the code, and not played.

**Fix.** None. These were argued, and not built.

| Design | Why not |
| --- | --- |
| Shelve every answer from its first request | A piece that is there already comes sooner, as from any cache |
| Open shelves only for a true crowd | One member can fill a home line |
| Count each link apart | A crowd mostly shares one link |

**Test.** `node.TestAReaderCannotTellWhichPagesOthersHaveRead` is expected to fail.
