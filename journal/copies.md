# Copies that follow a goal, path by path

Followers, mirrors, mendings and restores now share one `mirror.Copy`. [The protocol](../docs/protocol/folders.md) says what it does.

## The problem

In 0.4.0 a *pass* took one whole list from one holder, compared every file with it, and fetched the rest. These figures are from real routers on that release:

| Case | Result |
| --- | --- |
| An edit of 6 bytes among 10,000, 100,000 and 400,000 files | It reached the follower after 1.0 to 1.8 s, 7.6 to 11.9 s and 48 to 50 s. The two routers wrote 3.9, 26 and 103 MB |
| An idle follower of those folders | 8%, 26% and 34% of a core, since it compared every file at each list |
| One byte changed in, or appended to, a file of 5 GB | 5.14 and 5.15 GB fetched, in 51 s each. That would be 69 minutes at 10 Mbit/s |

A pass also had to decide when to give way to a newer list, and which holder's list to take. Known issues came from both rules.

## Options

| Option | Verdict |
| --- | --- |
| Keep passes, and give each only the changed paths | Not built. A pass would still have to be stopped for the next change, which was the cause of two bugs |
| One request at a time for each file, with `net/http` | Not built. A round trip takes a second, so 10,000 small files need pipelining: [folder-lists.md](folder-lists.md) |
| Chunks cut by content | Rejected with the design, and not built here. Fixed offsets cover edits in place and appends. An insertion costs the rest of the file |
| Hashes of pieces in the edition | Not built. Every holder would store them for every file, though only a copy with an earlier version needs them. They are asked for when needed, and are only hints, since the whole is verified |
| A goal that may change while one goroutine names files, and queues that fetch them | Chosen |

The goal is a snapshot of the edition or a list, so a copy keeps no third table of the site. The record gained lines that forget a name, and is no longer written whole for each change.

## What each part gains

These are from the package's tests, and are exact.

| Part | Case | Before | Now |
| --- | --- | --- | --- |
| Pieces | One byte changed in 6 MiB | 6 MiB | 1 MiB |
| Pieces | 4 bytes appended | 6 MiB | 104 bytes |
| The bin as a source | An edit undone | 6 MiB | 0 |
| The unfinished version as a source | 9 MiB grow by 4 bytes after 5 MiB have come | 14 MiB | 9 MiB |
| Lines added to the record | An edit among 2,000 files | The whole record | Under 200 bytes |
| A queue for each change | An edit while another file gets no answer | Up to 2 minutes | At once |

"Before" follows from the old code, and was not run. An edit still writes the whole file on the follower's disk, since the bin keeps the old one.

On real routers, in one run on four cores of a busy machine, one changed byte in a file of 1 GB cost the follower 1.14 MB and took 12.3 s. One appended byte cost 0.79 MB and took 14.4 s. The time goes to hashing and writing that file.

A mirror of 10,000 files of 4 kB over 20 Mbit/s was timed in turns with 0.4.0, on a machine with more work than cores. It took 24.4 and 21.9 s, and 25.8 s in an earlier run. Release 0.4.0 took 21.6 s, and 44.3 and 40.4 s on paths that crossed the narrow link twice. That shows no large loss, and cannot show a small one.

## What went wrong

- **One queue for each change was not enough.** A silent file still held up the files of its own change, which were asked for behind it. A lane now gives up on a small file after 10 s if others wait. A fixed time would break every connection on a slow path for ever, so it doubles each time. With a holder that takes 50 s for each of 20 files, no more than 30 requests are answered.
- **Checking the copy only in the background was not enough.** A member edited a file in the copy, the site changed, the follower said "in step", and then lacked that file when the first holder failed. Each change now also looks at 1,000 files, which is all of a small copy.
- **The size of an unfinished file is no measure of its room.** Its parts come in any order, so it has holes. Shortening such files seemed to free a MiB each, and a mirror gave up on a full disk in some runs of one test. It now counts what has come, and passed 60 runs of 60.
- **A copy must not trust its own router's edition blindly.** An independent test restarted a follower whose directory was older than its copy, from a backup or a full disk. The copy went back to that edition: 200 files went to the bin, and a deleted page came out of it. The record and the history have each path's last stamp, so a path now stays if the goal lacks that stamp. An exception for changes with a later time was dropped, since a new laptop with an old backup has later times.
- **A renamed file used to stay until its new name had a hash.** That kept a deleted name. It now goes to the bin at once, and is moved out again.

## Mending

`wick mirror` into the published folder used to be an ordinary mirror of a follower's list. It needed a sign in the folder, dates to tell edits from old versions, and a follower that lacked nothing. Each of those brought bugs.
Now the first holder scans, and names the paths where the folder differs from its edition, is in doubt or is away. Only those are written, each by its hash. An edit has been stamped by then, and so is not among them. One that comes during the mending is seen by its file's stamp, and stays.

At first every such path was written. An independent test then lost the member's newest text to the bin, when that was held back or lay at a dead disk's mount point. A file is now replaced only if the site has had its content, or it is the start of the site's.

The price is that a version which no edition has ever had counts as an edit, even with an old date. The follower's bin then has the later one.

## Left as it is

- A large file that gets no answer holds up other large files for two minutes, since they share four connections.
- A file that is renamed and edited in one change is fetched whole.
- One file comes from one holder at a time. A mirror does not spread its requests over holders.
