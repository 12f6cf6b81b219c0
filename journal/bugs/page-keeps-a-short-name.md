# page-keeps-a-short-name

State: fixed. Rank 1. Harm: exposure.

A page kept 山田　太郎 for the author 山田太郎, and the files' names 佐藤_小説 and Li_Tides, with no warning.

**Found by.** An independent test of files and formats, by a model.

**Cause.** A part of a name needed three letters, and a name of one word was sought only without gaps.

**Fix.** Each sign of an unspaced script counts as a word, and any part of two letters or one sign is sought. An unspaced Chinese, Japanese or Korean name is divided wherever its surname may end. See [the design](../pages-that-keep-their-words.md).

**Cost.** An author called He has "he" pointed out. A surname of one sign that touches other signs stays in a file's name and is pointed out, since 王国 is a word.

**Test.** `manuscript.TestAPartOfANameLeavesTheFilesNameAndIsPointedOutInTheText`.
