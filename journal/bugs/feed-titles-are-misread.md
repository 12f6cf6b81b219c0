# feed-titles-are-misread

State: fixed. Rank 2. Harm: wrong answer.

Titles from feeds showed with their markup, as "Untitled", or as the name of a picture or a logo.

**Found by.** A comparison with other readers of feeds, by a model, in Chromium on real routers.

**Cause.** A title's type, namespace and parent were ignored.

**Fix.** A title is the text of the element in its feed's or entry's own namespace, read by its type. RSS has no types, so there entities are decoded, and tags are dropped if they include closed formatting, such as italics. An item with no title goes by its description.

**Cost.** None.

**Tried and failed.** Taking any end tag in RSS for markup: a title about HTML lost its words. The library gofeed was weighed, and not built in. The early version that we read gives nothing of a feed that has a fault, where wick shows what comes before it, and takes no limit on entries.

**Test.** `news.TestATitleIsItsText`.
