# home-page-lesser-faults

State: fixed. Rank 3. Harm: wrong answer.

The home page was too wide for a phone, could not stop following a site with news or name a second router's site, and found nothing for a pasted link.

**Found by.** An independent test of the home page in Chromium, by a model.

| Fault | Fix |
| --- | --- |
| "Put NAME back" made the page 573 pixels wide | Any button may wrap |
| A site with unread entries had no "Stop following" | It has |
| Under `wick page`, a link in the search box gave "Nothing was found" | The page says that it is a link, and offers to follow it |
| A second router knew a site only as "wick-copy" | The form takes a name. An invitation has none, since the owner's name for a site is private |
| An inbox's second router did not count the deliveries that wait | Its card does |
| A refused invitation left an empty folder | The command removes the one that it has made |
| A retired router was told only of "a newer registration" | It is told that it may have been retired. It cannot know |

**Not shown.** A site that did not answer for 30 s after a friend's restart was seen once, and was not sought.

**Cost.** None is known.

**Tried and failed.** The commits have no other attempt.

**Test.** `e2e.TestARevocationStaysOnThePageUntilTheMeshHasHeardOfIt`, `e2e.TestAWriterDoesEveryJobOnTheHomePageByKeyboard`, `e2e.TestAnOldDiskBringsBackNothingThatWasWithdrawn` and `homepage.TestALinkInTheSearchBoxOfAnOrdinaryBrowserIsCalledOne`. The name and the retired router's words have none.
