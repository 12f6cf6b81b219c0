# long-text-is-not-compressed

State: fixed. Rank 3. Harm: availability.

A folder sent texts over 4 MiB, and texts in older encodings, without compression.

**Found by.** An independent test with other people's programs, by a model.

**Fix.** Every file of a text's type is compressed, up to 32 MiB. See [the entry on time lost outside the mesh](../outside-the-mesh.md).

**Test.** `folder.TestLongTextsAndOldEncodingsAreCompressed`.
