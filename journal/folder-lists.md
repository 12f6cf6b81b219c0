# A folder's list, and copying by it

**Partly gone:** followers [no longer copy by lists](copies.md).

## The problem

In 0.2 a file above 64 MiB had a tag from its inode. Two holders gave one file different tags, and 3 of 4 harmless changes (an append, a `chmod`, a rename)
cut a download off. The only way to copy a site was `wget -m`, which takes a round trip for each file, nearly three hours for 10,000 at 1 s, and verifies nothing.
Six readers of a folder of 50,000 files cost 25 s and 256 MiB, because each opened every file and held a page of their own.

## One memory of facts

Each place in a folder has *facts*: its stamp, what it gives away ([held-back.md](held-back.md)), and its hash once that is known. Pages of names, the list, tags and the status all
use them, so an unchanged file costs one `fstatat`. A crowd shares one reply, but only one that was begun after they asked, so no cache can be stale and none needs a timer.
Six readers of 50,000 files now take 3 s and 57 MiB (one run, at a load of 100 on 32 cores). The facts are saved once they have cost some seconds to learn, or a board with an archive of
a terabyte would read it again at each start.

| Guarding a large download | For | Against |
| --- | --- | --- |
| A checksum of each piece, kept for every file | Exact | 256 MB of memory for each terabyte |
| The stamp alone, as in 0.2 | Free | Any touch ends the download |
| **The stamp, and pieces only once it changes** | Free until then, and exact after | That download pauses while the file is read again |

A file whose hash is not ready is listed with `-`. To leave it out would make a follower delete it, and to wait would let one film hold up every change.

## Whether a front page hides the list

0.2 promised that a front page rules out a list, so a member may have put an unlinked draft beside one. But a mirror of a site with an `index.html` is the usual case.
So newly published folders are listed and `publish` says so, while older ones with a front page answer 403 until the member adds `--list`. A partial list was
rejected, since a mirror would call an incomplete copy complete.

## Fetching

| Option | Verdict |
| --- | --- |
| One request at a time on several connections | 10,000 files need hundreds of connections, and a holder admits few |
| One request that names many files | Needs a second format, and the path idles between batches |
| Ordinary `GET`s, pipelined | About 250 bytes of headers a file, and large files wait for their tag |
| **Pipelined requests for parts, with bare replies** | 41 bytes a file. Any lane takes any part, and the hash of the whole is the only check |

Only the last was built. These are shares of the narrow link at a round trip of 1 s, with 10,000 files, on a machine at a load of 30 to 100:

| Change | Files and link | Share, each run |
| --- | --- | --- |
| One lane | 50 kB, 150 Mbit/s | 31, 31, 29 |
| **Four lanes** | The same, run alternately | 59, 62, 64 |
| Eight lanes | The same | 70 |
| Four lanes at half the round trip | The same | 82 |
| The list's request in the hello | 4 kB, 20 Mbit/s | 74, 78, 77 |
| Also hashing small files when they are judged | The same | 79, 79, 75 |
| Also no `Content-Type` on parts | The same | 79, 78, 79 |

The lanes were varied by editing the constant. At half the round trip the same processors do better, so the ceiling is the routers' buffers. Eight lanes would take more of
a holder's 32 MiB from its other readers, to gain only above 100 Mbit/s.

The last row misses the aim of 80%. Its bytes take 16.9 s on the wire, and the other 3.3 s are a round trip for the list, one for the first files, and the tunnels' start. Sending the first
files unasked behind the list would save about 1 s, on a first copy only. That is not worth a second way to fetch.

The wrong guess: the first run of 1 GB filled 53%, and the windows were suspected. But the reader's router had received 1.8 bytes for each byte of a like run, and sent 0.75.
Between two routers the hidden path crosses the one link three times. The benchmark now has six routers and no legs. With legs, 1 GB once filled 91%, and other runs doubled back.

## What a copy keeps

A mirror keeps dropped files by default, because an archive should outlast a site's mistakes, such as an unmounted disk. A follower takes them out of its copy, because its member took them down. Both keep what they remove in [a bin](bin.md).
A file that was changed in the copy could be skipped, overwritten or moved aside. Skipping leaves a holder serving something else for good, and damage unrepaired. So it is moved aside, and
before any file is replaced it is read again, whatever its stamp says.

In 100 s with three readers, a changing site, 13 routers killed and 20 mirrors killed, 465,000 checks of copied files found none that had not been a whole published version.
All three copies then equalled the site. Before the fix that this run prompted, a break during the very first list ended the command.

## Markdown's cost

A table of 2,000 columns and 2,000 short rows is 12 kB, and goldmark fills in 4 million cells. A limit on columns would have left the rest of the kind: a reference to a long address,
used many times, allocated 11 GB, and a megabyte of `![` seems to have been most of a test run of 205 s. So parsers that never match meter the steps, a writer bounds the page, and a deadline catches the rest.
Of 2,126 random repetitive texts, two took over a second or 64 MiB: both ended within 5 s, and one of them made 7 GB of garbage on the way. The router remembers a text that failed for five minutes.
The search for a closing mark is [metered too](bugs/markdown-searches-without-end.md).
