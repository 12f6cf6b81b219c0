# Testing sealed copies with receipts

A model that wrote none of [that design](saved-at-a-friend.md) or of [the memo](unchecked-routers.md) tried them. The machine was busy throughout.

## Commands, then a kill and an old disk

Thirteen commands ran on real routers with two friends up. Each router was killed as its command ended, and started on a disk from before.

| Outcome | Commands |
| --- | --- |
| The change returned, or `wick status` named it and what to run | `link add`, `publish`, `follow`, `forward add`, `friend add`, `set`, `claim --public`, `claim --stay-dark`, `rekey` |
| [Lost without a word](bugs/commands-hide-what-no-friend-keeps.md) | `allow`, `allow --name`, `site rename`, `friend add` with a new address |

On a stopped router with an old disk, `publish` and `claim` [printed a revoked link](bugs/publish-prints-a-revoked-main-link.md).

## What a friend sees

A friend's router was changed to log every message and to send five pages a second. Its neighbour added 54 readers at random times in 150 s.

| Measure | With a command | Without |
| --- | --- | --- |
| The gap between pages, over its least length: median | 1.50 (54 gaps) | 1.43 (130) |
| The time of a receipt within 0.3 s of the command's write: median, ms | 0.70 (106 receipts) | 0.65 (389) |
| The same, at the 90th percentile | 3.9 | 4.3 |

No gap was out of its range, and all 185 pages had the size that their number gives. A receipt near a write was the slower of a pair 57% of the time, where 50% is nothing.
A receipt does time the disk, so on a slow one it may show heavy writing, as to an inbox. That was not measured.

The leaks were in the other direction: what a router did next depended on a receipt. That showed in [a follower's step](bugs/receipt-times-a-followers-step.md) and in [a script's next command](bugs/receipt-times-a-scripts-next-command.md).
**So nothing that others can see may follow a receipt at a fixed time.**

## What held

- With `/dev/shm` full or read-only, or the memos' folder taken by another user or by a symbolic link, `link add` worked and took its state to be in doubt. A memo is a keyed hash and a state's hash.
- Three routers of release 0.6.0 were upgraded, and one went back to a disk of that release. It got back its readers from before and after the upgrade, and a nickname's link by a friend's words.
- A friend's words for somebody else opened nothing. The right ones were refused as a recovery phrase, and were stored nowhere.
- The sealed copy has room for a site with the most readers that one can have, or for 87 sites with a folder each.
- On a costly line, a second router joined in a second. After an absence with an edit, the first router called it in step after three minutes, and it called itself so within 20 s.

## The audit

The plans `followers` and `disks` had each failed once on a starved machine. On three cores, each passed once before these fixes and once after.
Four of that run's five 503s were for a file that had been edited 5.6 s before its first holder was killed. The same reader got 53 other files of that site meanwhile, so the follower was not waiting for a page.
It had probably heard of the edit and not yet copied it. The fifth was for a file of 3 MB that changed every few seconds, and was not traced.

## What tests left behind

An hour of tests had left 16,887 memos in `/dev/shm`, since nothing removes that of a deleted directory before the machine's next start. Each step of the checks that has its own network now has its own `/dev/shm`. A plain `go test` still leaves its memos.
