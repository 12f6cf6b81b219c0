# Arbiters, tested by another

A model that had written none of it tried to break [arbiters](arbiters.md), the [end of darkness](nights.md), and five smaller changes. The machine was shared, and often starved.

## What broke

| Entry | How it was found | State |
| --- | --- | --- |
| [An old disk counts old arbiters](bugs/old-disk-counts-old-arbiters.md) | By reading, then in virtual time | Fixed |
| [A restart at night takes back edits](bugs/restart-at-night-takes-back-edits.md) | By reading, then on five real routers | Fixed |
| [The list names a restarted follower](bugs/arbiters-name-a-restarted-follower.md) | By reading: a test required it | Fixed |
| [An unplugged copy passes a truncated file](bugs/unplugged-copy-passes-a-truncated-file.md) | By reading, then with a real unmount | Fixed |
| [One steady router cannot serve alone](bugs/one-steady-router-cannot-serve-alone.md) | The test of nights, with 3 to 18 routers | Open |
| [An arbiter on an old disk votes](bugs/arbiter-on-an-old-disk-votes.md) | On three real routers | Open |

Three of the six come from asking what each router has stored, and what happens when that is lost or old.

## What held

- **Random splits.** Four to eight real routers with two followers met silent splits into up to three sides, restarts, pauses and 87 edits, in five runs. Two runs began with an upgrade from 0.6.0 in a split. None of 3,031 readings was older than one that any reader had had before. With one arbiter counted as enough, 93 of 748 were.
- **An edit just as a line falls silent,** also between routers that save traffic, was held back in 3 of 3 cases.
- **The nights.** Over three virtual days, 0 of 16,338 pages failed. With darkness put back, 1,919 of one day's 2,880 did. A lone follower served for 100% of the nights among 7 to 150 routers, and the test fails with the count of rounds removed. It gives 97.1% among four to six routers, and knows no restart of the follower.
- **Signposts after 9 s.** Study P named 10.9% of followers (8.8 to 13.4), against 10.4% before. In study O, with seed 1, the best guess named 3.2% (2.4 to 4.2), against 3.4%.
- **Dates.** `wget -N` in both its modes, `wget -m`, `curl -z`, `rclone sync` and `rclone copy --update` each saw 4 of 4 edits that kept the size.
- **Backups.** None of 17 odd commands replaced one without `--force`. Two messages named the wrong cause, and were mended.

## Small meshes

All were friends with all, with no history. The first holder went off, or the follower in the test of edits, and then others. Each cell is one run of both tests.

| Routers | 0.6.0 | One off | Two off | Three off |
| --- | --- | --- | --- | --- |
| 3 | Always works | Works | | |
| 4 | Always works | Works | Worked, but by the list's draw only half of such meshes do | |
| 5 | Always works | Works | Works | **Waits for `wick confirm`** |

So a small mesh now needs about half of its routers. That is the price of one version in a split, and no rule removes it.

## Fault scripts

A folder's history under faults passed in three runs of four. The first, on a starved machine, had 49 answers over 40 s old. After those edits its first holder had been in reach for at most 13 s at a time, which fits [the limit](bugs/follower-alone-serves-old-files.md), but no record was kept to prove that.
In the other three, none of 2,603 answers went back behind what a reader had had. One run of 0.6.0 had 13 old answers.

The history under load failed in its one run, for 19 of 6,130 requests. The 12 that it printed came from a reader that was cut off for 20 s and was told so after 16, by a rule that 0.6.0 has too.
