# An entry for every reader, from the same pool as its guard

## The problem

0.1 claimed to hide readers, and nothing measured it. We wrote the analyses first, and ran them on 0.1.2's router (commit 8b45ae2) with 5% of 9,000 routers observing:
`leaks lanternwick-steady --observers 5,20 --owners 300 --largest 2 --length 2m --pages 878 --lure 500 --probe 0 --claim-late --own-visit`.

| Observers name | 0.1.2 | With entries |
| --- | --- | --- |
| The block that a friend reads | 100% | 3.0%, where popularity gives 3.1% |
| The reader of a page that fetches from 50 blocks | 95% | 4.5% |
| An owner, as its new block's first visitor | 8.6% | 0.21% |

An entry costs a leg and its padding on every fetch. The default had to be the fastest design under 6% for a site's reader and 6% for an owner.

## Options, in the routers' own code

These have 1,000 routers (`generate --routers 1000 --seed 2`), where any pool under 16% is 16 doors. Leaks are from `leaks --coalitions 4 --owners 1000 --largest 2 --warmup 15s
--self-test 1m --length 1m --all --pages 97 --lure 400 --probe 4`. Waits are from `sim --ideal --warmup 20s`, with `--duration 30s --deadline 20s` and 0.195 Gbit/s offered, so the
99% rests on 25 pages. All are at commit 24115dc, but the leaks without an entry or padding, which are at 75ed3d0. Every option is still a flag.

| Design | 50 KiB, median / 99% (ms) | Gbit/s | Friend (popularity 5%) | Pooled | Site | Owner by fetching |
| --- | --- | --- | --- | --- | --- | --- |
| `--no-entry` | 720 / 1,140 | 0.176 | 27% | 34% | 58% | |
| `--no-pad` | 694 / 1,032 | 0.186 | 5.4% | 17% | 17% | 9.9% |
| **Default** | 932 / 1,221 | 0.189 | 5.1% | 16% | 6.0% (4.9 to 7.3) | 4.6% |
| `--entry-pool 0.4` | 945 / 1,264 | 0.188 | 5.3% | 18% | 5.9% | |
| `--entry-pool 1` | 1,044 / 1,378 | 0.188 | 5.3% | 17% | 5.5% | |

That flows name doors and not blocks takes the friend from 100% to 27% by itself. The entry does the rest. Padding alone takes the site from 17% to 6%.

## Pools and padding, in the model

The differences that matter are under one point, which a simulation cannot resolve in reasonable time. `lab/model` computes the best possible guess exactly, on the 9,000-router graph, for observers who know the door.
The radius is the share of all doors whose distance a leg is padded to. These rows have doors at a random tenth of routers, all from 20 Mbit/s, and replies by the heralds (commit 54771d1).

| Guards: pool, radius, wait | Entries | Round trip, median / 99% (ms) | Owner | Reader |
| --- | --- | --- | --- | --- |
| 5%, 3%, 64 ms | None | 777 / 1,116 | 4.8% | |
| 5%, 3%, 64 ms | 2%, none, none | 881 / 1,245 | 4.8% | 37% |
| 5%, 3%, 64 ms | 0.5%, 0.3%, 64 ms | 917 / 1,285 | 4.8% | 10.0% |
| 5%, 3%, 64 ms | 1%, 0.6%, 64 ms | 941 / 1,313 | 4.8% | 8.0% |
| 5%, 3%, 64 ms | 2%, 1.2%, 64 ms: the first plan | 971 / 1,344 | 4.8% | 6.5% |
| 5%, 3%, 64 ms | The same | 1,022 / 1,408 | 4.8% | 4.9% |
| 2%, 1.2%, 32 ms | The same | 886 / 1,240 | 5.9% | 6.4% |
| 3%, 1.8%, 32 ms | The same | 935 / 1,301 | 5.3% | 5.6% |
| 3%, 0.9%, 48 ms | The same | 889 / 1,246 | 5.8% | 6.1% |
| 3%, 0.9%, 64 ms | The same | 905 / 1,265 | 5.5% | 5.8% |

**Wrong guess.** A small pool for entries looked like free speed. But the guard's wide pool picks the first hop, and few of the entry's pool may lie behind that friend.
A router with so few choices is the likeliest guest of each, so even without a clock a site names 5.8%, against 4.9% with equal pools.

A short radius with a long secret wait is a little quicker than the reverse for the same leak, and no door can shorten the wait. The radius still reaches the tenth door at least: at 1,000 routers, the fifth gave 6.9% and 7.6%.

| Then, from the last row | Round trip | Owner | Reader |
| --- | --- | --- | --- |
| The guard answers straight to the entry | 824 / 1,127 | 5.5% | 5.8% |
| and links' rate penalty is halved | 774 / 1,052 | 5.9% | 6.2% |
| Straight answers, and doors nearly all on lines from 50 Mbit/s (commit 0aa708a) | 794 / 1,102 | 5.8% | 6.02% |
| **and pools of 3.5%: chosen** | **807 / 1,116** | **5.7%** | **5.9%** |

The straight answer adds nothing here, because the model already gives observers the door. Simulation agrees: 4.5% of owners and 6.1% of readers with it, 4.4% and 6.0% without. Its price
is of another kind: a site with no observers at all now learns each reader's entry.

## What is left

- **Page sizes.** Every page of the workloads has 50 KiB, which flattered the entry. With sizes from 10 to 60 KiB that observers know, the first hop names 33% of the blocks read, against 5%. That analysis
  allows loosely for the protocol's overhead, so a better one would name more. Filler up to a round size would cost bytes and no wait. It is not built.
- **Pooled links.** The entry's flows to two heralds cross some observer so often that 22% of a friend's fetches are named.
- **Minted doors** in a young mesh become entries and guards: four for each observer name 9% of readers and 10% of owners.
