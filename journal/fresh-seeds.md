# The audit on fresh seeds

Eighteen plans ran once each at f66920cf, on new seeds. They had four cores of a busy machine, which is too few for the larger ones.

| Plan | Seed | Result |
| --- | --- | --- |
| `inboxes` | 625201372 | Passed |
| `histories` | 896441253 | Passed |
| `merges` | 573364221 | **Failed** |
| `old-disks` | 957630050 | Passed |
| `holders` | 362572383 | Passed |
| `invitations` | 127136202 | Passed |
| `seizure` | 234436431 | Passed |
| `visits` | 907023863 | Passed |
| `upgrade` | 771342043 | Passed |
| `return-tcp` | 485423929 | **Failed** |
| `short` | 470940622 | Passed |
| `clients` | 844790976 | Passed |
| `disks` | 265167227 | Passed |
| `return` | 623394822 | Passed |
| `followers` | 833193821 | Passed |
| `upgrade-first` | 989175278 | Passed |
| `steady` | 157707079 | Passed |
| `overload` | 487811445 | Passed |

`merges` showed [a new bug](bugs/old-disk-waits-for-every-follower.md), which an excuse had mostly hidden. `return-tcp` had 14 late answers of 720 and two broken connections of 815, with 32 routers that waited twice as long as they ran. It is [not traced](bugs/starved-returns-by-tcp-are-late.md).

`full`, `uneven`, `rough`, `crowds` and the two plans `outside` were not among them, and no plan has had three.

## Excuses

- Any failure in the 15 s after a follower's return to an old disk used to pass unseen. Only refusals do now, under that bug's name.
- Any late or failed upload passed if the plan had thin links. It must now have reached its service in time, and still be under way when it is due.
- `upgrade-followers` is back in CI, for releases that cannot talk. Two thirds of the mesh upgrade first, and part each kind of holder from the other. Its second run showed [another bug](bugs/restarted-follower-refuses-an-edit.md).
