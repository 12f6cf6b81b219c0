# The leak studies of 0.5

**Problem.** The threat model's figures came from several builds before this release, and no study with 9,000 routers had been repeated since shortcuts, shelves and admission were added. No study was large enough to bound what routing shows.

## The question for more machines

Among 9,000 routers, do observers name owners or readers more often than with 0.4.0, in [studies A, B, J and L](figures/leaks.md#runs)?
Each of the six runs has taken up to 32 GiB and one or two processor hours, so one machine holds three at most. Six machines with 32 GiB are the fewest that run them side by side.

The bound for routing needs no more machines. With 1,000 routers, about four processor hours bound it at 1.25 times a blind guess. With 9,000, that would take about 400.

## Every run

All are simulations of commit 0d5b38d1 with ideal links and 5% observers. The [flags](figures/leaks.md#runs) are those of 0.4.0, and so is the last column, as that release published it. A, B, J and L have 9,000 routers, and ran on six machines with 8 cores each. The others have 1,000.
A figure is the percentage named by the best analysis of its kind, with its 95% interval. Sessions changed a little afterwards. Study I at e4431613, which has the release's core, gave the same results to the last digit.

| Study, seed | CPU-minutes; GiB | Observers name | Guesses | 0.5 | 0.4.0 |
| --- | --- | --- | --- | --- | --- |
| A, 1 | 46 | An owner, from routing (blind: 0.012) | 5,696 | 0.02 (0.00 to 0.10) | 0.02 |
| | | From flows; by its own first visit | | 0.18 (0.10 to 0.32); 0 | 0.16; 0 |
| | | By fetching | | 4.1 (3.7 to 4.7) | 4.2 |
| | | The same, of observers' friends | 1,021 | 23 (21 to 26) | |
| | | A reader | 3,055 | 4.3 (3.7 to 5.1) | 4.7 |
| B, 1 | 115 | An owner: from routing; from flows; by fetching | 7,395 | 0; 0.18; 4.4 (3.9 to 5.0) | |
| | | Two blocks as one owner's: by a guard; by fetching | 5,700 | 4.6; 19 (18 to 21) | 4.5; 19 |
| | | What a friend reads: by its flows; one observer's links; all observers' | 7,418 | 2.9; 2.9; 22 (21 to 24) | 2.9; 3.2; 23 |
| | | A reader; what an owner reads | 2,291; 7,333 | 4.5 (3.7 to 5.4); 0.01 | None; 0 |
| J, 1 | 34 | A crowded owner | 754 | 5.3 (3.8 to 7.3) | 2.8 to 5.9 |
| J, 2 | 30 | | 765 | 3.1 (2.1 to 4.8) | |
| J, 3 | 30 | | 764 | 4.3 (3.0 to 6.1) | |
| L, 1 | 13 | One reader at two sites: by its entry; with round trips | 400 | 92 (89 to 94); 99 | 93; 100 |
| C, 1 | 26; 5.5 | An owner in a day: by fetching; by polling; by both | 1,398 | 7.2 (6.0 to 8.7); 4.7; 11.9 (10.3 to 13.8) | 7.7; 5.7; 12.9, over six seeds |
| C, 2 | 22; 5.2 | | 1,401 | 7.7 (6.4 to 9.2); 6.8; 13.8 (12.1 to 15.8) | |
| D, 1 | 13; 3.3 | An unlisted one: by traffic; from flows; by uptime | 1,398 | 0; 0.7; 1.1 (0.7 to 1.8) | 0; 0.6; 0.9 |
| E, 1 | 5; 5.0 | An owner after a split: from routing; from flows | 1,966 | 0; 1.0 (0.5 to 1.8) | 0; 1.4 |
| G, 101 | 5; 3.9 | Two blocks as one owner's, from routing (blind: 0.25) | 2,314 | 0.35 (0.15 to 0.78); by heralds, 0.17 | 0.22 |
| | | An owner, from routing (blind: 0.105) | 2,509 | 0.24 (0.11 to 0.52), the best of eleven on one mesh | |
| H, 1 | 4; 3.4 | An owner, by watching real readers | 4,812 | 0.23 (0.12 to 0.45) | 0.83 |
| | | What a friend reads: by sizes; pooled | 3,055 | 8.9 (7.9 to 10.0); 26 (23 to 29) | 9.1; none |
| H unlisted, 1 | 10; 5.2 | An owner; what a friend reads, by sizes | 4,812; 2,442 | 0.10 (0.03 to 0.32); 8.7 | 0.39; none |
| I, 1, twice | 8 and 7; 4.8 | An owner: from routing; from flows; by fetching | 4,812 | 0.08; 0.08; 4.3 (3.6 to 5.1) | None; 0.1; 4.5 |
| | | A reader; what a friend reads, pooled | 1,136; 558 | 5.1 (4.0 to 6.5); 21 | 5.4; 20 |
| I with `--mint 4`, 1 | 6; 5.5 | An owner: from flows; by fetching | 1,209 | 1.7; 6.0 (4.4 to 8.0) | 1.7; 6.5 |
| | | A reader; what a friend reads, pooled | 282; 173 | 8.2 (5.5 to 11.9); 84 | 7.8; 89 |
| M, 1 | 8; 4.0 | Either of two holders, by fetching | 2,793 | 6.9 (6.0 to 7.9) | 7.3 |
| M unlisted, 1 | 6; 2.8 | Either, by the traffic between them | 2,793 | 0.6 (0.4 to 0.9) | 0.8 |
| N, 1 | 15; 9.4 | A crowded owner | 765 | **5.0** (3.6 to 6.7) | 3.3 (2.2 to 5.1) |
| N, 2 | 16; 9.9 | | 759 | **5.9** (4.5 to 7.8) | |
| O, 1 | 20; 4.2 | Either of two unlisted holders in a day | 1,398 | 3.4 (2.5 to 4.4) | 2.4 |
| O, 2 | 23; 4.8 | | 1,401 | 2.6 (1.9 to 3.5) | |
| P, 1 | 5; 2.4 | A follower, by its signpost | 1,398 | 10.4 (8.3 to 13.0) | 10.6 |

F, K, S, the three days of P, further seeds of C and G, J with `--all-guards`, and the other variants of I were not repeated, for lack of processor time.
B took 3 minutes to simulate and 68 to analyse, mostly on one core. We had planned for 25 to 40 in all.

## What got worse

**N did,** as [admission](admission.md#costs) had shown with six seeds and its windows on and off. It stays just within the limit of 6% here, and among 9,000 routers the mean is 4.3% against 4.2%. It is listed under [visitors-name-an-owner](bugs/visitors-name-an-owner.md).

**O seemed to,** so we varied the routers and the model of a follower apart.

| Routers | The follower | Seed 1 | Seed 2 |
| --- | --- | --- | --- |
| 0.4.0 (7947b54) | Makes 48 plain visits | 2.6 (1.9 to 3.5) | 3.5 (2.7 to 4.6) |
| 0.5 | The same | 2.2 (1.6 to 3.2) | |
| 0.5 | Meets, and copies each change in a new visit | 3.4 (2.5 to 4.4) | 2.6 (1.9 to 3.5) |
| 0.5 | Meets, and copies within the meeting | 2.4 (1.8 to 3.4) | |

After seed 1 we blamed the new follower, which was a wrong guess: seed 2 reversed the order, and both releases average 3.0%.
A real follower copies [its first 512 KiB within a meeting](bytes-in-meetings.md), so it lies between the last two rows. The lab keeps the third, because its logs lack the rhythm by which real observers could match the fourth.

## The bound for routing

Study R has each holder claim one block while observers watch. It ran on 30 meshes of 1,000 routers, each generated and played with one seed from 1001 to 1030. That took 65 CPU-minutes, and about 3 GiB at a time. [The lab's manual](../docs/lab.md#leak-studies) has the flags.
Four coalitions made 86,067 guesses, of which blind ones would get 0.105%, or 91.

Coalitions in one mesh often guess alike. So the bounds are Wilson's, with the sample shrunk to fit the variance between meshes. They hold together with 95% confidence, by Bonferroni's rule for eleven analyses (z = 2.61).

| `routing-…` | Right | % | At most, % |
| --- | --- | --- | --- |
| `first-near` | 86 | 0.100 | 0.154 |
| `first` | 85 | 0.099 | 0.134 |
| `centre` | 80 | 0.093 | 0.150 |
| `first-saved` | 78 | 0.091 | 0.124 |
| `first-fit` | 28 | 0.033 | 0.053 |
| `lowest` | 18 | 0.021 | 0.039 |
| The other five | 0 | 0 | 0.032 |

**No analysis did better than a blind guess, and none can be over 1.5 times as good,** or 0.05 points better. As a control, the first mesh with `--legs 0` gave 99.6%.
Several of the other five need splits, failures or rekeys, which R lacks. For splits and failures there are only the smaller studies C, D and E.

A pilot with two blocks for each holder (mesh 2, seed 1000, 4,832 guesses) gave 0.12%, and is not pooled. On the first three meshes, 0.4.0's best analyses got 0.28, 0.28 and 0.14%, and today's 0.24, 0.21 and 0.10%. The best of eleven on one mesh is thus often twice a blind guess by chance.

So large a study also showed three small things. Each is in 0.4.0's three meshes too, and none was traced.

- Flows name 0.39% of owners (0.34 to 0.45), against 0.08% in study I. We suppose that a new owner's tethers stand out where nobody reads. On those three meshes, 0.4.0 gave 0.39% and 0.5 gave 0.42%.
- The bytes on a friend's leg hint that it holds something. The area under the curve is 0.566 ± 0.008, where chance is 0.5.
- The form and order of a record's news hint that its sender is the holder: 0.519 ± 0.010, and 0.486 ± 0.014 by form alone. That is about four standard errors, so it may be real. Naming the first sender still does no better than a blind guess, and study A gave 0.50 ± 0.02.

In B, heralds paired blocks 0.35% of the time (0.12 to 1.00), against 0.054% blind. That is five blocks, each counted by four coalitions. We take it for chance, since in that study the lab draws each block's heralds evenly. In G, owners draw their own.

## The model was too kind

`lab/model` left out that a router uses [the wider of two guards](crowded-sites.md), and let it draw its friends' doors. Commit 70d4442b mends both. These are the percentages that the best possible guess names, with timing.

| Routers | The model | Owners | Readers |
| --- | --- | --- | --- |
| 9,000 | As it was, and as in 0.4.0 | 4.94 | 5.16 |
| | Without friends' doors | 5.01 | 5.21 |
| | With the wider guard | 5.46 | 5.14 |
| | **With both** | 5.53 | 5.21 |
| | With both, and 45 near doors in place of 32 | 5.58 | 5.22 |
| 30,000 | [As it was](growth.md) | 5.98 | 6.15 |
| | **With both** | **6.68** | **6.23** |
| 1,000 | With both | 8.50 | 7.99 |

**So with 30,000 routers, owners miss the limit of 6% too.** The last row lacks the further doors that a small mesh opens. The simulated analyses reach only three quarters of the model's figure at 9,000, so better ones probably exist.

The same model gives the chance that the busiest owner's leg has 10 Mbit/s or less, [which decides the tail](what-the-tail-is.md). With 45 near doors it is 7% in the steady workload and 19% in the split, and with 32 it is 3% and 21%. So the smaller draw does not explain those narrow legs.
