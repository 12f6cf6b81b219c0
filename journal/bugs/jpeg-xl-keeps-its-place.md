# jpeg-xl-keeps-its-place

State: fixed. Rank 1. Harm: exposure.

A photograph that had been turned into JPEG XL was served with its author and place.

**Found by.** An independent test of clients and connectors, by a model.

**How it showed.** A reader turned the file back with `djxl`, and read both.

**Cause.** `cjxl` packs the tags with Brotli, and keeps the rest of a JPEG's segments in a packed box. wick read neither, and took that for clean.

**Fix.** A picture with such a box counts as unread.

**Tried and failed.** Unpacking the tags would need a further library, and still leave the second box, whose start is packed by the bit.

**Cost.** A clean JPEG XL needs `wick allow` if it was made from a JPEG without loss, or has packed tags.

**Test.** `metadata.TestFilesThatRealProgramsSaved`, with new samples, which fails without the fix. The finder's script passes with and without its trigger.
