# Friends keep a sealed copy

The pace and sizes of pages have [changed since](saved-at-a-friend.md), and commands now wait for them.

## The problem

An old disk learned from the mesh what its member had taken back, and nothing of what they had added. Ports, friends, invitations, readers and settings were [simply gone](bugs/old-disk-forgets-additions.md),
and a cap or `first_hop_friends` went without a word. Most blocks have no follower, so the only other disks in reach are friends'. But a friend must not learn whether its neighbour owns anything, or when that changes.

## What is sent

Only the last was built. The figures of the others are worked out, not measured.

| Option | Verdict |
| --- | --- |
| A command waits until a friend has the new state | The friend sees the moment of a claim, just as the claim appears |
| One copy of 8 KiB, to one friend every two minutes | 70 B/s, but an addition waits up to two minutes, and 200 readers fill it |
| That, with one copy for each of the last 30 days | It guards against an old disk that overwrites a later copy. Fetching before sending does that too, with no clock |
| **Pages of 1 KiB, of which a friend keeps the last 64** | The same traffic. An addition leaves within 20 s, and there is eight times the room. The friend sees no slot numbers, so the router may fill each page as it likes |

Each page has what that friend lacks or got longest ago. The router knows that exactly, since it has fetched the friend's pages. The times are drawn beforehand, so the work on a large state does not show.

## Telling an addition from a removal

After each restart friends give back items that the disk lacks. Nearly always the member has removed those.

| Option | Verdict |
| --- | --- |
| The copy with the higher count or later time wins | Commands on the old disk reuse counts, and clocks have [failed here before](bugs/wrong-clock-hides-withdrawal-from-renewed-disk.md). One side's changes are lost whole |
| An id for each item, and a list of those that have gone | Exact, but it doubles the state, and the list must travel in the pages |
| **The address of each grant's notice** | It is such an id already, and the mesh is the list. A disk that was never put back stores nothing more |

Settings have no notices, so each has a chain of hashes of its values. A chain that continues this disk's is later. One that has branched off is not, so what the member sets on the old disk stays.

A pass cannot be left out, or a spare link and an invitation would not return. So it is encrypted once more, under a secret that opens its block already. An image of the directory gains no way in from it.

Other sites' secret links have no such secret on the disk. They are [boxed for a phrase that was never stored](bugs/phrase-brings-back-no-secret-link.md), or else left out.

## Noticing a snapshot

A snapshot has the bytes of a restart, so to catch one was thought to take a claim in the mesh after every start, which would show an owner's hours. The pages refute that: they are later than the disk, and cost no privacy.
A plain count would not do. The old disk counts the same numbers again, and a friend who answers late would then show nothing. So a mark is a count with a random number for the run.
It is raised only after a change, so an idle router syncs nothing. A snapshot still passes if it is younger than the last page that a friend who is up has had.

## Wrong guesses

- A page was to be one section of one payload. A tunnel may offer only 448 bytes, so messages go in pieces.
- A stopping router was to send one last page. On real routers, nine commands in half a second overflowed it, and the invitation was lost. It now sends four.
- A setting that waited for the member's word first counted as a change on this disk. A second friend's later value would then have been ignored.
- A block that waits was to be dismissed with `wick block forget NAME`. The member may have given that name to a new block meanwhile, so it is not.

## What stays

What no friend has got is lost. The copy has no keys, so a later block needs the phrase, and a router without its `identity.json` gets nothing.
Between catching up and its friends' answers, an old disk may announce its blocks through any friend. A returned grant [keeps its earlier notices too](bugs/old-disk-undoes-withdrawal-of-returned-grant.md).
Beyond 64 pages, friends have only a part of the items at any time.

## Measured

Meshes of four idle routers, all friends, ran side by side on loopback for ten minutes, with and without sealed copies. The figures are what one router sent, with headers, by its own count.

| Mesh | Without, B/s | With, B/s |
| --- | --- | --- |
| No cap, three meshes of each | 796, 803, 796 | 869, 870, 884 |
| `monthly_gb = 2`, one of each | 142 | 161 |

So a router sends about 75 B/s more, however many friends it has, and gets as much on average. Each start also fetches up to 64 KiB from each friend. A router stores at most 66 kB for each friend.

Eight faults were planted in the rules, one at a time, and the seeded tests caught each.
