# Editions, restless files and stepping in

**Partly gone:** its numbers, marks and origins.

## The problems

The audit's `followers` plan, with the routers waiting for a processor 2.4 times as long as they ran, gave 38 stale readings in 3,306. Reading the code showed four causes, and a fifth fault of the same kind.

1. A mirror took the files of whichever holder answered, so a follower that was behind set it back, and `--delete` removed what was new.
2. A follower dropped its pass for each newer list, and reported only passes that ended. A file that was replaced before it had come never came.
3. It counted its copy as fresh from the end of a pass, however old that pass's list was, and judged that only when an answer came.
4. It needed 10 s of silence and three more looks to notice that the first holder had gone.
5. A first holder whose folder came back from an old disk numbered it above the followers' files. They then deleted what may have been the only copies.

## Which list is newer

| Option | Verdict |
| --- | --- |
| The mirror remembers the tags that it has had | It cannot tell a stale follower from a member who undoes a change, nor know a list that it skipped |
| A date | Tells when the writer is awake, and the machine's clock |
| A plain count in the reply | Tells how often files and links change. A first holder with an old disk stays below it for good, and cannot believe a reader who says so |
| **The count, sealed under a key of the first holder's** | Readers learn nothing and can forge nothing, so a mirror can also tell a first holder that it has lost count |

Every published folder is numbered, or the field would show which sites have followers. The key derives from the router's identity, so a new router after a lost laptop starts a new order, and mirrors accept it.
A follower in the middle of a change has files from two editions, so its lists carry both numbers. That replaced the odd numbers, since a follower now reads the number of the very list that it copied.

A first holder cannot tell an old folder from one that its member has changed back, except that it has lost count and the folder has not changed since the start. It then refuses rather than guesses.
Copying the followers' files back would let a friend's router write to the member's folder.

## Restless files

| Option | Verdict |
| --- | --- |
| The site keeps each listed version until it is fetched | Any reader could fill its disk, and a list of a terabyte cannot be kept |
| Fetch only the changed blocks | Helps a log, which already works, and not a file that is rewritten |
| **Ask for the file as it is now, in one reply** | One more request. It cannot be resumed, so a large file must be missed twice first |

## Measured

Seven real routers on loopback, one run of each build. For the second and third rows the first holder could send 16 Mbit/s, and for the last it had 2 GiB that the follower lacked.

| | 0.3.0 | Now |
| --- | --- | --- |
| A changed file reaches the follower (6 changes) | 1.6 to 4.0 s | 0.6 to 3.2 s |
| Versions in 60 s of a 4 MB file that is replaced each second | 0 | 6, all whole |
| The same for one that is overwritten in place | 0 | 6, all whole |
| A page from a follower that is behind, after the first holder is killed or paused (3 times) | 17.8 to 18.9 s | 1.5 to 5.2 s |
| Three followers have a change after a split of 30 minutes has healed | 5.2 to 47.2 s | 0.9 to 1.0 s |

A follower steps in when every pick is answered by another holder while its own question is overdue. Those answers are the control: in a mesh that is only slow they are late too.

A split ends with no event at either holder. But the smaller side sees the doors within its reach at least double, so each side acts when they grow by a quarter. A shorter longest pause would have cost every orphaned follower visits for good.

The audit's `followers` plan still had 12 and then 4 stale readings on the way, all of one 3 MB file that a follower could not finish while readers shared its path. A starved run had 27.
After the last changes it had none of 3,139 in a starved run, and none in [the audit's own](audit-0.3.md#the-results-of-031).

## What failed on the way

- The follower began to doubt the first holder only after its question had been written. A test in which that write blocked never stepped in. We first blamed the pause between questions.
- A follower that was killed in the middle of a pass had a stored tag that matched nothing, and would have refused every mirror until the first holder returned. It now checks its copy against the record when it starts.

## The mirror's speed

0.3.0 filled 92% (1 GB) and 83% (10,000 files of 20 kB) of 50 Mbit/s with no legs, 78% with files of 4 kB, and 59 to 64% at 150 Mbit/s. With two legs it seemed to fill as little as 35%.
That was the path, which in a chain of six routers may cross the narrow link twice. The benchmark now counts the crossings.
Sending the first files with the list (f56f499) took files of 4 kB from 76 to 81% to 78 to 84%. At 150 Mbit/s, the benchmark's own relay could not hold a burst (3948b7d), and the figure depends on free cores: beside other work it was as low as 40%, and alone 84 to 86%.
