# Scanning a folder into an edition

## The problem

Until 0.4.0 a follower got whole lists. The first holder kept a *stock* of names, lengths and the last list, and [guessed from it](lost-folders.md) whether missing files were deleted or lost. One missing file froze a whole folder, and each further rule brought a further bug.
With [holders that merge](../docs/protocol/holders.md), the edition judges each path. What remains for the folder is to say truly what it has, and to answer by the edition. [The protocol](../docs/protocol/folders.md) has the rules.

## Who stamps

The design had each request rescan its own path and stamp what it found.

| Option | Verdict |
| --- | --- |
| Requests stamp | A request for a moved file's old name stamps its deletion before anything has seen the new name. A walk that saw an earlier version can also stamp after the request that saw a later one, which is an undo |
| Requests stamp under a lock for each path, and walks look again at each conflict | It orders the stamps, but the move is still under neither name |
| **Only scans stamp, one after another. A request runs the same judgement on its own copy of the edition** | The copy costs nothing, since editions share their trees. A follower learns of a change at the next scan, and no sooner for a reader's visit |

Only the last was built. `TestAfterAnyEditsTheFirstHolderAnswersAsItsFollowerWill` checks on random edits that a request, a scan and a follower agree.

## A walk is no snapshot

The design allowed a name to count as missing after one walk, if no directory's stamp had changed meanwhile. Some disks keep no times for directories, so a second walk is always made when a name is missing. To be missed by both, a file must be moved three times within the two.

## Hashing again

| Option | Verdict |
| --- | --- |
| Read at an even pace | A disk never sleeps |
| Double each file's interval | An edit to an old file waits longest, and those are the ones whose times get kept |
| **Read up to 256 MiB, and rest in proportion** | A small site is read every 15 s, and a terabyte in 48 days |

A mirror that verifies first had all files listed as pending until they were read. One reader could then have kept every other mirror from finishing. It now gets a ticket, and only it waits.
A follower keeps the same least rests, so that the wait does not show which holder answers. For a site that takes over a quarter of a second to hash or to scan, it still does.

## Restless files

A file is copied to a snapshot only once a follower has asked for a version that was gone, so a folder at rest costs no writes. In one run on real routers, a log of 84 MB grew 20 times a second. The follower's copy stayed within 1,400 bytes of it, which is 5 s, and 48 of 48 requests were answered.
The first holder held up to 8 snapshots, and the follower was not called "in step" until the log had stood for 5 s. A file that only grows would need no snapshot, but that was not built.

## What a scan costs

The first version looked each file up in the edition twice, in a map's order. On real routers a follower of 150,000 files was then never called "in step", since a status waits 5 s for its scan.

| 150,000 files with long names, on one core | Nothing has changed | One file is deleted |
| --- | --- | --- |
| Each file judged at each scan | 4.7 s | Not run |
| **A file whose name and stamp were in step at the last scan is only compared by a hash of those** | 0.96, 0.96 and 0.95 s | 2.2 s |

    go test ./internal/access/folder -run '^$' -bench Scan -benchtime 10x -cpu 1

The first row is one run beside other work, in which the look-ups took 2 s of each scan. Under that load the second row gave 1.0 and 2.3 s.
A scan still asks the system about every file, so a deletion takes about 15 s to be stamped at 500,000 files, by arithmetic. Notifications were not built: they would spare an idle folder, but "in step" and every list need a whole walk all the same.

The wrong guess was that look-ups in a B-tree were too cheap to matter. Names that share 100 bytes make each comparison slow.

## Truncated files

An independent test broke a restore off in the middle of a film. The third of it that had come was a content that no entry had left behind, so it replaced the whole film at every holder. 0.4.0 had kept it back.

| Option | Verdict |
| --- | --- |
| Put each shorter file of a replaced place in doubt | [A rebuild with a shorter page](bugs/rebuild-with-shorter-page-is-refused.md) needs a command again |
| Remember a hash of each file's beginning | Edited pages share their beginnings too |
| **Take a shorter file for missing until a follower shows that its last 4 KiB differ from the site's** | It needs a follower that is up. A size that 512 divides is never believed, since it may be part of an earlier version |

Only the last was built.

## Agreements that are taken back

At first a scan knew which unreadable files were telling only from the cache of hashes, which may be deleted. An independent test found `wick allow --undo` to succeed while the file was still served: once with its disk away and the cache gone, and once on an old disk, for a file that only the follower had.
The edition's file now records the telling files. Those that only followers have are searched through a follower, and are put in doubt if they are not allowed. Deleting them would have started the bin's 30 days on the only copy of a file whose agreement was merely lost with the disk.
Withdrawing all such files unsearched was rejected, since an undo for a whole folder would then take every later page down.

## What the member's word covers

A path that has just been published is believed, whatever the edition has, or publishing an earlier release again would put its files in doubt. A mending is the opposite: it says that a restore is coming, so a new directory counts as replaced even within 10 s.
A site without followers serves the new contents of a replaced place at once. With followers it waits until the place has stopped filling, since they have the whole of what may be half a file.
