# followed-site-in-old-encoding

State: fixed. Rank 3. Harm: wrong answer.

The title of a front page in Windows-1251 was garbled. So were catalogues that are not in UTF-8, and feeds whose encoding only the server names.

**Found by.** A comparison with other readers of feeds, by a model, in Chromium on real routers.

**Cause.** Only feeds were decoded, and only by their own declaration.

**Fix.** Every document is decoded in one place, as it is fetched, by `x/net/html/charset`. A catalogue's lines may also end in CR alone.

**Cost.** A front page in another encoding shows as changed once. A text that declares nothing and is not UTF-8 is read as Windows-1252.

**Tried and failed.** Nothing.

**Test.** `news.TestEveryDocumentIsReadInItsOwnEncoding`.
