# feed-fills-the-readers-memory

State: fixed. Rank 2. Harm: crash or hang.

A followed site's feed of 49 kB in gzip could make the home page take gigabytes, or keep a core busy for minutes.

**Found by.** An independent test of the home page, by a model. One item with 4.8 million empty links took 2,705 MiB, and 2.6 million `xml:base` had not ended after 150 s.

**Cause.** Items were counted, but not the elements in an item, their depth or their attributes. Each `xml:base` cost the length of its result.

**Fix.** An item keeps 64 elements of each name, those deeper than 100 give only their text, and a tag of over 64 KiB loses its attributes. Outside the items, 100 bases count.
Only four looks at once may hold a feed of over 2 MiB. In one run each, the two feeds above then took 8 s and 222 MiB, and 5 s and 230 MiB.

**Tried and failed.** Nothing. The feed is not parsed as it arrives, since its encoding and its version are taken from the whole text.

**Cost.** An ordinary feed of 32 MB took 193 MiB in one run, where the finder saw 143 MiB, and 2 s as before. Four large feeds that come slowly hold up other large ones, for two minutes at most.

**Test.** `news.TestAFeedTakesMemoryInProportionToItsLength` and `news.TestOnlyLargeFeedsWaitForEachOther`.
