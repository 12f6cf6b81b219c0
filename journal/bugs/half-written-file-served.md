# half-written-file-served

State: fixed. Rank 2. Harm: exposure.

An archive or office document that names an author or a place was served while it was being copied into the folder, and for good if the copy was cut off.

**Found by.** An independent test of published files, by a model.

**How it showed.** During a copy of ten seconds, a reader got all ten positions of a ZIP of photographs, and a mirror kept three.

**Cause.** A ZIP is read from the directory at its end. With no directory nothing was found, and that counted as clean.

**Fix.** The search has a third answer, "unread", which holds a file back as a name does. It is given for a ZIP with no directory, and for any error in unpacking.

**Tried and failed.** Reading such a ZIP by its local headers was not built, since a cut file is of little use to readers.

**Elsewhere.** A cut ZIP may end with the directory of a ZIP inside it, so the directory must list the first file. A cut gzip, bzip2 or tar, and a JPEG that ends inside its tags, are unread too. A film or PDF whose tags have not been written yet is served without them. A file that is written out of order, and has zeros at its start, is not recognised.

**Cost.** A damaged archive is held back until the member allows it.

**Test.** `metadata.TestAHalfWrittenArchiveIsHeldBack`, which fails on the old code. The script that first showed it passes on real routers, with and without its control, in one run each.
