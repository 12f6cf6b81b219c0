# Claims and links are ordered by a hidden clock

## The problem

A claim's version had the day and a fixed step. So [two heirs of one day tied](bugs/rekey-loses-to-rival-of-same-day.md), and [could make the same new links](bugs/second-heir-repeats-new-links.md).
The day was in plain view, so it also [linked the blocks of one rekey](bugs/rekeys-link-their-blocks.md) for good. A finer clock seemed to make the last worse for the sake of the first two.

The order of claims cannot change, since routers of 0.3.1 must break ties alike. A version has 24 bits to spare, and the serial in the others is what paper needs.

## The order of claims

| Option | Verdict |
| --- | --- |
| The time of day in the version | Not built. It orders to 5.6 minutes, and shows each owner's hours and its clock's error |
| A secret start for each block, added to that | It shows nothing, but rivals within 5.6 minutes tie, and a few quick rekeys run hours ahead |
| **The same, with 8 more bits in the hash that breaks ties** | Chosen. It orders to 1.3 s. A rekey draws 256 serving keys on average, and takes 20 ms in all (`home.BenchmarkRekey`) |

The start is spread over 45 years, and lies above every version of an earlier release. So anybody can tell that this release has signed a claim, and a rekey by 0.3.1 loses to such a claim unless it has seen it.

A clock that is far behind the newest claim [takes whole laps](bugs/clock-ahead-once-spoils-later-rekeys.md).

One claim tells nothing of its time. A member who sees two claims of a block arrive learns by how much the signers' clocks have changed between them, though never how wrong either is.
If a machine's clock is left to drift, two of its blocks that are each rekeyed twice show the same drift. That was not measured.

## Which time a claim has

| Option | Verdict |
| --- | --- |
| The machine's, and 21 s more for a takeover | Replaced. The lead helps one rival by just as much as it harms the other |
| That, and a takeover reports success only after 23 s | Built. An interrupted takeover still leads, and a wrong clock still decides |
| The later of the machine's and its witnesses' | Built. One witness that is ahead spoils the rekeys after it, whose members are told nothing |
| **The earlier of the two, after waiting for their difference and one tick** | Chosen. No claim is dated ahead unless both are. If the difference is over 30 s, only this rekey can lose, and it exits with 4 |

## The count of renewals

Links derive from a count, which paper must find from the mesh's notices.

| Option | Verdict |
| --- | --- |
| An heir leaps by 4 to 11, in a range for its day | Replaced. Heirs of one day agreed one time in eight, and an old disk always did |
| One notice whose version tells the count | Not built. A backup must visit every count that it has missed, to find the readers who were revoked under it |
| **Every renewal leaps to its claim's tick, and gives three signposts** | Chosen. The later claim has the higher count. Paper needs a key operation for each day since 2026, and up to 512 for each leap |

A router can no longer end a rival's unseen links, as it cannot guess their count. Its claim beats the rival's instead. If a wrong clock prevents that, a plain rekey would go on to the rival's links, so it refuses.
