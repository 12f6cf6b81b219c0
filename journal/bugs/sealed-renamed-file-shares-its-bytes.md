# sealed-renamed-file-shares-its-bytes

State: not shown. Rank 2. Harm: lost data.

Once a renamed file of over 1 MiB is sealed, an erasure of one of its names may take the text from the other.

**Found by.** The model that fixed [erasure-takes-a-text-that-it-says-stays](erasure-takes-a-text-that-it-says-stays.md), by reading that fix. It is most likely real, but nobody has tried to show it, and the project has no test of it.

**Cause.** Only smaller versions are sealed with bytes of their own.
