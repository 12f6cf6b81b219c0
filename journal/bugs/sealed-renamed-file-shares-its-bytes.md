# sealed-renamed-file-shares-its-bytes

State: fixed. Rank 2. Harm: lost data.

Once a renamed file of over 1 MiB was sealed, an erasure of its later name took the text from the earlier one.

**Found by.** The model that fixed [erasure-takes-a-text-that-it-says-stays](erasure-takes-a-text-that-it-says-stays.md), by reading that fix.

**Cause.** Only smaller versions were sealed with bytes of their own. A sealed version shows no hash, so an erasure could not tell which of them relied on the file that it took.

**Fix.** Such a version is sealed with the ID of the version that has its text. When an order takes that one, the sealed file is written anew with the text, before the order is accepted. A text that is itself sealed is copied as it is, so no key is needed.

**Not chosen.** Bytes of its own for every renamed file would double a folder of films. A hash in the label would let a thief test guesses of a text, which an ID does not. Leaving the version unsealed would keep its name readable.

**Cost.** A thief of the disk can see that a sealed version had the same text as another, which their equal sizes already suggested. What 0.7.0 has sealed names no other version, so it can still lose its text, and the command says so.

**Test.** `history.TestALargeVersionThatIsSealedHollowGetsItsTextBeforeAnErasureTakesThat`.
