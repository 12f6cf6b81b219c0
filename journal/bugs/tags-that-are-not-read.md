# tags-that-are-not-read

State: fixed. Rank 2. Harm: exposure.

Some pictures, sound files, films and e-books were served although a standard tag named an author or a place.

**Found by.** An independent test of published files, by a model.

**How it showed.** Eight of eight files went out, among them a WAV whose artist has nine letters, a JPEG 2000 and a FictionBook.

**Cause.** Patterns for text were used on binary lengths. Formats that wick did not know were not searched, and some tags had no pattern.

**Fix.** Binary tags are found by their bytes. Both ends of every file that is no text are searched, for Exif and IPTC too. The missing tags are added, and pictures in RTF, FictionBook and flat office files are decoded.

**Elsewhere.** BigTIFF, MOBI and annotated DjVu are held back as unread. ID3v2.2, Olympus and Panasonic raw files, DjVu and Word 2003 XML are handled from their descriptions, and were tried on no real file. The tags remain [a list](names-that-no-pattern-finds.md).

**Cost.** Up to 2 MiB of each binary file is searched once for each version.

**Test.** `metadata.TestFilesThatRealProgramsSaved` has files that exiftool, ffmpeg, ImageMagick, pandoc, LibreOffice and archivers saved, with and without names. The old code judges 55 of them wrongly. The script that first showed it passes on real routers, with and without its control, in one run each.
