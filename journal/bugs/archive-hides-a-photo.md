# archive-hides-a-photo

State: fixed. Rank 2. Harm: exposure.

A photograph or document that is held back by itself was served inside an archive of a few megabytes, inside a fourth packing, or in a ZIP that uses bzip2, LZMA or Deflate64.

**Found by.** An independent test of published files, by a model. The packings were found by reading.

**How it showed.** Three archives of 5 to 10 MB went out whole.

**Cause.** Only 4 MiB of a gzip stream and 1 MiB of each member were unpacked. Whatever could not be opened, or lay too deep, counted as clean.

**Fix.** Each member is unpacked whole and examined as any file is, and a tar is read straight from its stream. What is left over when the 64 MiB or five levels end makes the file "unread", and so does a member that cannot be opened.

**Elsewhere.** bzip2 is now read. xz, Zstandard, LZ4, 7z, RAR, CAB, encrypted ZIP, PDF and OpenDocument, a second tar after the end of the first, and pages of over 16 MiB are unread. A tar that records an account other than root perhaps names an author.

**Cost.** A clean archive that unpacks to over 64 MiB, or is in one of those packings, needs `wick allow`. A search can hold 64 MiB of unpacked bytes. Of 20,271 files of Go, LibreOffice and Debian's documentation, 217 are held back against 174, and none fewer. Nearly all of the new ones are tars with an account, damaged samples or Zstandard. The sweep took 28 s against 20 s, on a busy machine.

**Test.** `metadata.TestWhatLiesFarInsideIsFound` and `TestFilesThatRealProgramsSaved`, which fail on the old code. The script that first showed it passes on real routers, with and without its control, in one run each.
