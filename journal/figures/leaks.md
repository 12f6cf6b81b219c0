# Measuring leaks

This page was part of the manual. Most of its runs are of releases up to 0.4.0, and [its last section](#runs) gives their commits. [The threat model](../../docs/threat-model.md) has the current figures, and [another entry](../leaks-0.5.md) the runs of 0.5.

Observers log what they really receive (`lab/observe`). The analyses get those logs and the map of friendships (`lab/leak/analysis`), and
the truth only scores them. Each analysis has a test in which it finds a leak. The [threat model](../../docs/threat-model.md) says what the results mean.

    wick-lab leaks workloads/medium.json.gz --out out/leaks --legs 0   # a control; --help lists the flags
    go run ./lab/model workloads/lanternwick-steady.json.gz '{}'       # the best possible guess, without packets

`run` and `sim` report `named`, `named_busy` and `readers_named` too. A *busy* owner's demand fills a link of its leg for ten seconds. Give them `--probe 8`, or observers fetch nothing.

| Analyses | Use |
| --- | --- |
| `routing-…` | Heralds, metrics, and where and when each record appeared |
| `flows-…` | What observers' doors are told, and the legs that brought it |
| `traffic-…` | Sessions matched with legs by time and size, and when a block did not answer |
| `traffic-guards` | Every guard that carries the observers' downloads, and which router could have drawn them all |
| `friend-…` | A fetch's first link, all of that friend's links, or all observers'. They are told when it began, and each block's popularity and guard |
| `site-…` | 50 fetches of telling sizes, which one page causes |
| `holders-…` | Sessions that leave by one leg and arrive by another, as between a block's two holders |
| `signpost-absences` | The times at which a site's [signpost](../../docs/protocol/holders.md#the-signpost) is posted, which are modelled, and who was seen to be away then |
| `pair-…` | The entry and round trip of each visitor to two sites |

## Results

All are simulated with ideal links, 5% observers and default settings. A figure is the percentage of first guesses that are right, by the best analysis of its kind, with a 95% interval or the range of several seeds.

| Observers name | Run | Result | Limit |
| --- | --- | --- | --- |
| An owner, from routing | A | 0.02 (0.00 to 0.10) | Blind: 0.012 |
| The same, after splits; after the upgrade from 0.1 | E; F | 0; 0.12 (0.02 to 0.69) | Blind: 0.11 |
| Two blocks as one owner's, from routing | G | 0.22 | Blind: 0.25 |
| An owner, from flows | A | 0.16 (0.08 to 0.30) | 0.5 |
| The same over a day; after a split | D; E | 0.6; 1.4 | |
| An owner that visits its new block first | A | 0 (0 to 0.07) | Blind: 0.012 |
| A public block's owner, by fetching | A | 4.2 (3.7 to 4.7) | 6 |
| A busy one's, whom the observers crowd | J | 4.2 (seeds: 2.8 to 5.9) | 6 |
| The same among 1,000 routers | N | 4.6 (3.2 to 6.5) | 6 |
| At 9,000 with `--all-guards` | J | 17 (13 to 22) | |
| A public block's owner, by fetching for a day | C | 7.7 (seeds: 6.9 to 9.0) | 8 |
| By polling for that day; by both | C | 5.7; 12.9 | |
| An unlisted block's owner over a day, by traffic | D | 0 (0 to 0.3) | 1 |
| The same by its uptime, as its guards see it | D | 0.9 | 2 |
| If 30% of routers sleep, a public block's owner: by fetching; by polling; by both | S | 7.9; 8.0; 12.9. Without sleepers, 7.2; 1.4; 9.2 | 8, by fetching |
| An unlisted block's then: by traffic; by its uptime | S with `--unlisted --probe 0` | 0; 1.6 (1.0 to 2.4) | 1; 2 |
| Both, if each router fails five times | K | 0.04; 2.6 | |
| An owner, by watching real readers: unlisted; public | H | 0.39; 0.83 | No more if unlisted |
| Either of an unlisted block's two holders, by the traffic between them; the same over a day | M; O | 0.7 (0.4 to 1.1); **3.1** (2.3 to 4.1) | 1, over a day |
| The same over a day, with one change in place of 48 | O with `--follower 1` | **2.1** (1.5 to 3.0) | 1 |
| Both holders; one of them, if told the other | M | 0.21; 0.57 | No more than either |
| The same over a day | O | 0.21; 0.72 | No more than either |
| A follower, by its signpost: after a day; after three | P | **10.4; 26** | Blind: 0.11 |
| Either of a public block's two holders, by fetching; both; one, if told the other | M | **6.8** (5.9 to 7.8); 0.21; 0.55 | 6, for one holder |
| Either, if the follower relays all that they fetch | M with `--relay` | **6.8** (6.0 to 7.8) | 6, for one holder |
| Two blocks as one owner's: by a guard; by fetching | B | 4.5; 19 | |
| What a friend reads, from its flows | B | 2.9 (2.6 to 3.3) | Popularity: 2.9 |
| From all one observer's links; from all observers' | B | 3.2; 23 | |
| From its pages' sizes, if they differ and are known | H | **9.1** (8.1 to 10.2); 34 if the site runs 0.3.1 | Popularity: 4.7 |
| A site's reader | A | 4.7 (4.0 to 5.5) | 6 |
| One reader among 100 other visitors, as two sites: by its entry; with round trips | L | 93; 100 (99 to 100) | Blind: 1 |
| What an owner reads, as its guard and entry | B | 0 of 7,333 | |

Bold figures miss their limits, or would if those covered them. Over a day, half of all owners must fail over to a second friend, who may be an observer. So C is only just under its limit, and single seeds pass it.
In M and O the holders look, meet, ping and call [as real ones do](../../docs/protocol/holders.md), and the follower copies each change in a visit of its own. Files of 4 to 16 KiB and a fresh visit for each help the observers.
But their logs keep a flow's start and volume and not its rhythm, so no analysis uses a meeting's pings, or the pages that are relayed within it. Real observers could.
In D nobody reads the blocks, so H is the figure for a site that is in use. The model's best possible guess names 4.9% of owners by fetching, and 5.2% of readers.

| Run I, with | Flows | Fetching | Site | Friend, pooled |
| --- | --- | --- | --- | --- |
| Nothing more | 0.1 | 4.5 | 5.4 | 20 |
| `--trust` | 0.2 | 1.8 | 1.4 | |
| `--open-doors` | 0.7 | 3.9 | 5.7 | 56 |
| `--mint 4` | 1.7 | 6.5 | 7.8 | 89 |
| `--mint 4 --steer 20s` | 1.7 | 4.9 | 5.0 | 96 |

These are rough: a site's figure is within 3 points. Real processes, and any time over a day, are not measured.

More results are tests in `lab/hostile`. A site that is offline or silent is told of one entry, behind one friend. Revoked links and crowds bring in no fallback herald, and a revoked link sets off no test.
And [a patient minter](hostile.md#minted-doors) gets few heralds.

## Runs

N is of [this release](../journal/admission.md#costs). C, D and the first row of I are of commits from 0d10c88 to 0572ac8. The row of page sizes is of release 0.4.0. G is of cb4a6d7. M, O and P are one run each with seed 1, which [the journal](../journal/leaks-between-holders.md) sets beside the earlier holders', but the three days of P are of ddae3a5. The others are of 7115b55, before owners kept to their first hop and padded an outage's legs further.
A, B, J and L use `lanternwick-steady`, with 9,000 routers; A and B take 50 and 104 CPU-minutes on virtual machines with 32 GiB. The others use `generate --routers 1000 --seed 2`.
A day's 1,000 failures are packed into an hour, so that polls and keepalives can keep their usual pace.

| Run | Flags |
| --- | --- |
| A | `--coalitions 4 --owners 1500 --each 1 --largest 1 --length 100s --warmup 20s --warm --claim-late --own-visit --lure 800` |
| B | `--coalitions 4 --owners 1200 --largest 2 --length 80s --warmup 20s --all --pages 600 --probe 4 --lure 600` |
| C | `--coalitions 2 --owners 1000 --each 1 --largest 1 --length 1h --uptime 1h --downtime 75s --warm --probe 96`, seeds 1 to 6 |
| D | C with `--unlisted --probe 0` |
| E | `--coalitions 4 --owners 300 --largest 2 --length 3m --split 8s --probe 0 --warm` |
| F | `--coalitions 2 --largest 2 --length 70m --upgrade --probe 0` |
| G | `--owners 1000 --each 16 --largest 16 --length 2m --warmup 15s --claim-late --probe 0`, seeds 101 and 102 |
| H | `--coalitions 4 --owners 1000 --largest 2 --length 3m --warmup 15s --all --pages 97 --probe 0 --page-sizes`, and `--unlisted` |
| I | `--owners 1000 --largest 2 --length 3m --claim-late --lure 300 --pages 40`, with `--coalitions 4` in the first row |
| J | `--coalitions 4 --owners 200 --each 1 --largest 1 --length 80s --warmup 20s --warm --flood 80 --probe 4`, seeds 1 to 3 |
| K | D with `--length 30m --uptime 6m --downtime 20s`, seeds 1 and 2 |
| L | `--owners 2 --largest 1 --length 160s --warmup 20s --warm --probe 0 --pairs 400` |
| M | `--coalitions 4 --owners 1000 --each 1 --largest 1 --length 4m --warmup 15s --follower 24`, and with `--unlisted --probe 0` |
| N | The flags of J, with seed 1 |
| O | D with `--length 12m --uptime 12m --downtime 40s --follower 48` |
| P | D with `--follower 1 --unmet --keepalive 1h --self-test -1s`, and with `--length 3h` |
| S | C with `--length 12m --uptime 12m --downtime 15s --probe 48 --sleepers 30`, seed 1, with day keys |

`traffic-guards` is as of d75d93e, except in A, B, H, K, M, O, P, the later rows of I and the third seed of J.
