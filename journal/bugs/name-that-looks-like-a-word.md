# name-that-looks-like-a-word

State: open. Rank 2. Harm: exposure.

A file can be served with a name that is not that of the member's account, if nothing marks it as a name: in small letters in a comment, in a title, in a library's notice, or in bytes that look like noise.

**Found by.** It is what is left of [a wider bug](names-that-no-pattern-finds.md).

**The argument that it cannot be found.** Nobody else has tried to refute this yet, so it is not called a limit.

1. wick has only the file's bytes and the account's name. "this is what rose saw" names somebody in one member's page, and a flower in another's. Any rule gives both the same verdict.
2. So the only rules that miss no name hold back, or strip, all free text that no page shows. Stripping changes the member's bytes, and [was refused](../held-back.md).
3. By a plain search, 9 of 12 example sites of Hugo themes have a page, style sheet or script with words in a comment. None of those would publish in one step, and members would learn to use `--always`, which also lets out what wick does find.
4. A file that was encrypted, or packed with no header, cannot be told from noise. It shows no name to a reader who lacks the key or the method, and holding back all noise would take every file of measurements or test data.

Step 4 is the weakest, since a reader may guess the method. To refute the rest, give a rule that holds back the test's page and serves those 12 sites.

**What to try.** Let the member tell wick further names to seek. That is a new option, so it was not built in a round without features.

**Test.** `metadata.TestANameThatLooksLikeAnyWordIsFound`, which is expected to fail.
