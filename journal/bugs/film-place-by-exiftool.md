# film-place-by-exiftool

State: fixed. Rank 3. Harm: exposure.

A film was served with a place that exiftool had written, or with an artist that ffmpeg had stored under a key.

**Found by.** An independent test of clients and connectors, by a model.

**How it showed.** A reader read both with exiftool.

**Cause.** The patterns knew only the forms that telephones write.

**Fix.** They know these too.

**Elsewhere.** The same test listed more, of which these are now found: a film's listed author, a picture inside an SVG whose lines end in `&#10;`, a ZIP's comment, `lzma -9`, and the tags for a picture's contact, editor, contributor and mail address. The rest belong to [names-that-no-pattern-finds](names-that-no-pattern-finds.md).

**Cost.** Every published file is examined once more after the upgrade.

**Test.** `metadata.TestFilesThatRealProgramsSaved`, with new samples, which fails without the fix. The finder's script passes with and without its trigger.
