# feed-entries-go-astray-2

State: fixed. Rank 2. Harm: wrong answer.

An escaped control character in one entry of a feed lost that entry and all later ones.

**Found by.** A second input of an earlier bug's kind, written by a model and unseen by the first fix's author.

**Cause.** Only bare control characters were dropped, and any other fault of XML ended the reading.

**Fix.** The text is mended before it is parsed. Forbidden letters go in either form, a sign that cannot be markup is escaped, and comments and instructions are dropped. Elements that are left open are ended, and stray ends are dropped.
An address is read as a browser reads it. A relative `guid` that says that it is an address, an enclosure and Atom's `id` stand in for a missing link.

**Tried and failed.** HTML's tokenizer was considered, since it never fails. It takes `x<y</title>` for one tag, and the entry would lose its link without a word.

**Cost.** An entry that had no address may show as new once.

**Test.** `news.TestAFeedThatIsNotQuiteXMLLosesNoEntry`.
