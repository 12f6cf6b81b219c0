# sealed-version-is-filled-with-nothing

State: fixed. Rank 2. Harm: lost data.

If a crash or a full disk had interrupted the sealing of a renamed file of over 1 MiB, an erasure of its later name could take the text from the earlier one.

**Found by.** A review of [the fix for renamed files](sealed-renamed-file-shares-its-bytes.md), by a model. It read that `fill` copies from a sealed file without asking whether that has a text. Another model found two ways to such a file.

**Cause.**

- Sealing removes a version's file before its line in the ledger. If it ends in between, the version is sealed again, under the same ID and with no text. `fill` took any file of that ID, wrote a head that promised a text, and let the erasure go on.
- If the earlier name could not be sealed, the later one was sealed all the same. The earlier one then had no text left to name.

**Fix.** `fill` follows the needs of all files of an ID until it finds a text, and writes nothing without one. A text stays unsealed while a version that relies on it has failed.

**Cost.** That text stays readable until the next try.

**Tried and failed.** The commits have no other attempt.

**Test.** `history.TestAVersionThatIsSealedTwiceStillGivesItsTextToAHollowOne` failed in 2 of 3 runs before the fix, since the files are in no order. `history.TestAVersionThatCannotBeSealedYetKeepsTheTextThatItShares` failed in 3 of 3.
