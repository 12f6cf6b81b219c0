# How holders meet

This entry is about the exchange between a site's holders: who talks to whom, when, and about what. [The protocol](../docs/protocol/holders.md) has the messages.

## The problem

In 0.4.0 a follower asked the first holder every 2 to 4 s how far it was, and its mirror asked for the whole list every 3 to 6 s. One number ordered whole folders.
Holders, copies and takeovers had 32 of the 82 open bugs, and 12 of the 17 that lost data or answered wrongly. Each fix had added a rule: floors, waivers, leaps, origins and ranks.

Asking was also costly, because each question had the folder walked. These figures are from real routers of 0.4.0, one run each:

| Files | 10,000 | 100,000 | 400,000 |
| --- | --- | --- | --- |
| Share of a core at rest: first holder, follower | 8%, 8% | 29%, 26% | 73%, 34% |
| An edit reaches the follower | 1.0 to 1.8 s | 7.6 to 11.9 s | 48 and 50 s |
| Bytes that it gets for an edit of 6 | 0.48 MB | 4.3 MB | 17 to 34 MB |

To bound that cost, a walk's result was kept for 20 times as long as it had taken. That made ["in step" false](bugs/large-folder-serves-deleted-page.md) for up to 34 s.

## The decision

Two holders keep one connection, a *meeting*, on which each sends its position whenever that changes. An edition's difference goes with the position, for the vector that the other is known to have.
Both sides run the same code, so a first holder on an old disk catches up just as a follower does. Bytes travel on other connections, by hash.

| Question | Chosen | Not chosen, and why |
| --- | --- | --- |
| Questions that wait, or messages both ways? | Messages both ways | With an open question, a follower cannot say that it has stored an edition or got its bytes until the answer comes. Both matter at once: for the signpost, and for "in step" |
| Who visits? | Always the follower. The first holder only calls, and fetches bytes | A first holder that kept the connection would be the visitor in a long stream, which the leak studies have not covered |
| Do followers meet each other? | Only while the first holder is away, or files do not come | All pairs all the time would be up to 28 idle connections |
| How are links ordered? | By a count beside the edition, as before | As an entry of the edition, every new reader's link would take a signpost, and shut out a follower that is off |
| When is a follower "in step"? | After a scan that began after the question, on either router | Any remembered scan can be older than the member's last edit |
| How does a follower know that a folder is empty, and not just unscanned? | The first holder names the folders that it has scanned whole | Going by the edition alone, a new follower answers 404 for everything until the first scan ends |
| What does a follower show while a file is on its way? | The version before it, path by path, for up to 15 s | Switching whole editions needs the old bytes from the bin, and a film's upload would hold back every small edit for 15 s |

These were argued, and the rejected forms were not built.

## What the old tests found

The 97 scenarios of the old package were carried over, and judged by what a reader gets. On the first run 18 failed. Most of those asserted a rank. These showed a gap in the design:

| Story | The mend |
| --- | --- |
| A member has a follower serve in spite of a signpost. The first holder then makes another change, and posts nothing, since its signpost stands | The follower gives a notice, after which the next change takes a new signpost. It is what is left of waivers. Making the confirmation last only until the next restart would have been simpler, and would take the site down at each reboot |
| A first holder that is behind serves a new edit and posts nothing, so a follower returns alone with the page before it | It posts, and its edition awaits the signpost that held it back |
| Only the router's directory is put back, beside the very files for which the lost signpost was posted | The signpost's serving key derives from those lists, so the first holder can recognise them |
| The member publishes another folder on a port, and a follower has later files of the old one | They are put in doubt |
| An old disk with no follower has a mirror that is ahead. `confirm` changed nothing for it | The first holder notes that mirror's stamps, and `confirm` gives them up |

Two things are worse than in 0.4.0, on purpose:

- If only the directory is put back, and the folder was edited after a signpost of the lost time, unchanged files wait for `wick confirm`. Release 0.4.0 went on once every follower had asked. But the same disks and packets arise from an old folder with a feed that rewrites itself, and that brought back withdrawn texts.
- A follower that has caught up only from another follower does not serve alone after a restart. The first holder would not post for its next absence. In 0.4.0 followers reported what they had lent, which [went wrong](bugs/lenders-old-disk-hides-a-follower.md) [twice](bugs/full-lender-hides-a-follower.md).

## What real routers found

A second model tried to break the first version, and the audit played it under load.

| Finding | The mend |
| --- | --- |
| A follower whose directory was older than its copy, after a full disk or a restore, set the copy back to its edition. One with a new directory moved to its bin whatever the first holder lacked | A copy leaves alone each path whose last change its edition lacks. The follower stamps those paths itself once the first holder turns out to lack them too, or its member confirms. Stamping them at every start would put files in doubt after a mere crash |
| `confirm` of one folder ended the wait for all of a block's folders | A block that lacks changes is confirmed only whole |
| Entries gave followers the first holder's clock to the millisecond, where a hello rounds it to 20 s | Each block adds a secret offset |
| With the first holder in reach, the audit's plan `followers` had 9 of 2,055 files refused, and `disks` 2 of 1,558. A follower had asked for a content that the first holder had replaced meanwhile | A relay that is refused waits up to 5 s for the edition to change, and the page is then resolved anew |
| In `disks`, 10 of 1,533 files were refused in another run. The first holder had told of two edits, was killed half a second later, and returned without its disk | The 15 s for which a follower shows the earlier state stand still while the file's place is away |
| A site with no follower and a full disk gave a mirror stamps that a restart lost, so that mirror was "newer than the site" for good | Such a site names to mirrors only the edition that it has stored |
| A follower that took the block over published the files that were in doubt | Its port is paused, as for a copy that is out of date |

## What failed

`holder join` in 0.4.0 could say "cannot be reached" throughout a copy that succeeded. A follower finds the holder for its bytes by trying picks, and tried one too few for a holder that uses all its guards. It now tries three for each.

That was not the whole cause. In a mesh of four routers, with two holders of which one had just started, every pick led back to the follower itself, in 2 runs of 8 under load. Its meeting had begun with the invitation's pass, which it did not yet admit itself.
The guess was that its own reply won each race. So a hello named the holder that it was for, and any other answered Elsewhere (commit 8ba200f6). The first holder was then still out of reach in 2 runs of 6, for 33 s, and each try took 10 s in place of 1.5. That was removed.
Probably some heralds had only the follower, and an entry takes the first reply of any kind. The copy goes on by itself once that has passed, and `holder join` names the wait meanwhile.
Bytes that travelled inside the meeting would end this, and save a handshake. They would also share one stream's window with the messages, and that was not built.

A test of mount points failed in 7 runs of 30. A disk was mounted between a follower's two looks at it, so the follower stored the mount point of the disk beneath, and later wrote there. It now looks once more, and 100 runs of 100 passed.

## Measured

One run on real routers, with 100,000 files of 4 kB, on four cores of a machine that was busy with other tests. It was stopped before it had timed an edit. The figures for 0.4.0 are from another day.

| | 0.4.0 | Now |
| --- | --- | --- |
| Share of a core at rest: first holder, follower | 29%, 26% | 22%, 1% |
| `wick publish` | 19 s | 26 s |
| The follower's first copy | 84 s | 128 s |
| Peak resident MiB: first holder, follower | 188, 204 | 178, 290 |
| `status`, which now scans: on the first holder, on the follower | Not measured | 1.6 s, 0.8 s |

So the follower rests, and the first holder does not yet: it still walks its folder to find changes. The first copy was slower, and its follower waited for a processor 27% of the time.

After the mends above, the audit's plan `disks` passed 3 runs of 3, and `followers` its one run. Its check of old versions had to learn that a follower can relay a version which it never stores.

The package, with its files in the daemon, has about as many lines as before: 3,064 against 3,234 when it first ran, and more since. The decisions have moved to a package of their own.
