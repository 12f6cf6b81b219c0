# Telling one version of a file from another

**Partly gone:** [the tags of large files](folder-lists.md).

## The problem

The entity tag was an HMAC of size, time and path ([folder-privacy.md](folder-privacy.md)). Reproducible builds give every
file one time, so a new release of the same size got 304, or a 206 that joined two versions. The tag also came from the name
and the bytes from the open file: during renames, 706 of 20,000 replies had the other version's tag. And with no
`Last-Modified`, each `wget -m` fetched everything again.

## The tag

Files above 64 MiB have since got tags from their content too, and survive harmless changes: see [folder-lists.md](folder-lists.md).

| Option | For | Against |
| --- | --- | --- |
| Add the inode and the time of the last change, which no program can set | No reading | Two writes in one clock tick look alike. A rename or `touch` restarts downloads. Two holders never agree |
| Hash the content | Exact, and the same at both holders | The first reader of a large file waits |
| **Hash up to 64 MiB, and use the stamp above that** | Exact for nearly all files | Two rules |

The first byte of a 60 MiB file took 0.16 s with hashing and 0.07 s with its digest remembered, and that of a 300 MiB file
0.08 s (one run each, two routers on a busy machine). Files up to 256 KiB are hashed at every request. A digest is remembered
only once its stamp is older than a tick. Now 0 of 20,000 replies are wrong during renames.

A right tag does not stop a file from being overwritten while it is sent. Checking the stamp at the end would break every
download of a growing log, and of a file that a new release has just replaced, since losing its name counts as a change.
So the digest holds a checksum of each 32 KiB piece, and a piece that differs ends the reply short. Files above 64 MiB have only
the stamp: one that grows, or is renamed, during its download ends that download.

## The date

wget knows no tags. It sends the date of its copy, and drops a 200 of the same size whose date is not later.

| Option | Verdict |
| --- | --- |
| The true time, or the time rounded | Tells when the writer works |
| A date from the content's hash | Goes backwards at half of all changes, and wget then keeps the old file |
| A counter for each file, stored | Lost with the disk, and different at each holder |
| **The first date, not before the reader's, that is congruent to the content's HMAC modulo 2^24 s** | No state. Wrong once in 16 million changes |

A mirror's dates start in 1980 and move on by 97 days for each change, on average. `Cache-Control: no-cache` is needed with
them, because a browser keeps a file for a tenth of its apparent age.

The wrong guess: at first pages had dates too, and the second mirror sent nothing, which looked like success. But wget 1.21.3
follows no link of a page that gets 304, so that mirror missed five changes out of five. Pages now have no date and are sent
again. A second mirror of 19 files and 378 MB fetched one list of 1.8 kB.
