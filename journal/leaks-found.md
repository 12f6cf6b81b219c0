# Leaks that the analyses found

**Partly gone:** the mends from 0.1.

**Problem.** Heralds are drawn without regard to the owner, so routing was thought to leak nothing by construction. What is sent does not,
but when it is sent did, and so did who is replaced. The analyses were written apart from the hiding code, against its logs alone.

| Leak | How it showed | Fix | Commit |
| --- | --- | --- | --- |
| Heralds nearer to the guard began to advertise sooner, which places the guard | `routing-first` stayed at twice the blind guess in two runs. `routing-hand-over`, written for the suspicion, named 0.27% of owners at 9,000 routers against 0.012%, and at 1,000 linked 2.1% of blocks against 0.26% | The guard times a new beacon's hand-overs to land together. Linking fell to 0.4% | 135b8de |
| A restarted herald resumed each block when its guard got through | The byte-for-byte test differed on 21 link directions, and only when a herald restarted | It resumes all at a fixed time | e3ea6b2 |
| In a mesh just starting, an owner with one leg could find its own door the only one | Metrics named 9% of owners: the share with doors | No draw before a door is counted | 9fa7854 |
| A trusted first hop could route the leg back through the owner, and out by any friend | With a fifth of routers observing and none of them trusted, 8.7% of owners were still named | Guards are reached only through feasible trusted friends, and drawn beyond them: 0.6% | d40adc1 |
| An owner's own door, once drawn as a herald, was never replaced | After a simulated month, three routing analyses named 0.46% against 0.11%. That was only a few blocks, but the cause is plain: an owner never sees its own door go | It is left out of the draw | a501829 |
| A guard that was drawn as a herald began before the others | A few links too many at 9,000 routers. With the true guards logged, routing named 97% of such guards | [It waits like them](guard-as-herald.md) | 7a3b374 |

A random wait at the herald was the other way to fix the first. It was not built: like the owner's secret wait it only blurs, and each new
beacon would be another sample. Padding costs a new claim about 0.4 s, and a change of guard nothing.

Leaving out the owner's door tells observers four routers that do not own the block. With 16 doors or fewer that would matter, so there it stays in.

## More frequent keepalives

Commit a3c4bde changed first legs' keepalives from Poisson gaps with a mean of 20 s to even gaps of 0 to 20 s, and 9bd5761 took that back for other reasons.
The same seeds ran before, during and after, on `generate --routers 500 --seed 21` with
`leaks --observers 5,20 --owners 500 --largest 2 --length 3m --probe 8 --self-test 10m`. Each later commit has other changes too.

| Percentage named, and the paired change with its 95% interval | dc9354c | a1785ac: even gaps | e966498: Poisson again |
| --- | --- | --- | --- |
| Seeds 1 to 4, 5% observers: traffic | 5.2 | 5.2 | 5.2 |
| Flows | 0.39 | 0.47 | 0.43 |
| Seeds 1 to 12 with `--open-doors --mute`, 5%: traffic | 7.2 | 7.4 (+0.19 ± 0.18) | 7.2 (+0.06 ± 0.26) |
| Flows | 1.7 | 1.9 (+0.15 ± 0.12) | 1.7 (+0.03 ± 0.15) |
| The same, 20%: traffic | 28.1 | 29.3 (+1.2 ± 0.7) | 28.5 (+0.4 ± 0.8) |
| Flows | 17.0 | 18.0 (+1.0 ± 0.7) | 17.3 (+0.3 ± 1.0) |

Observers that only watch gained nothing. Those that swallow keepalives gained a little, probably because a leg that is found dead sooner tries more paths
in three minutes. No analysis matches the rhythm of keepalives, so this says nothing of that.

## Mistakes in measuring

Each of these made the design look better than it is, and showed only against a control or the model.

- Churn was generated for the first minutes of a day only. Polling named almost nobody, where it should name a third.
- A session that passed several observers counted as several. False legs then buried the true one, and 20% of routers did worse than 5%.
- Heralds were placed one by one from nearby metrics, and in small meshes about half were wrong. Fitted as a set, the linking of unpadded
  hand-overs rose from 1.7% to 5.7%.
- Probes went one at a time, so a herald never used its second tether, and a standby in use seemed to cost nothing. They now go in pairs.

One made it look worse. Coalitions in one mesh often make the same guess, so pooling them as independent gave intervals that were too narrow.

## Splits, and the design of 0.2

An owner that was cut off drew new heralds among the doors of its island, or opened its own. `leaks --split` cuts each holder off once, and the `routing-split-…` analyses ask only its last beacon.
These have 5% of 1,000 routers observing, and a blind guess names 0.11%.

| Islands | 0.1.2 (commit 8b45ae2): named | Linked | 0.2 (54771d1): named or linked |
| --- | --- | --- | --- |
| 2 to 8 routers, for 8 s | 5.7% | 7.2% | None of 1,966 |
| 2 or 3 routers, for 30 s | 24% | 36% | None of 1,301 |

In those runs the owners also drew more guards, so flows named 1.4% and 1.1%.

Keeping to one first hop took fetching over a day from 13% to 7.1%. These remain:

| Leak | Figure | Why it stays |
| --- | --- | --- |
| Fetching and polling together, for a day | 11.4% | 0.1 never combined them. A site that is down shows it to anyone with the link |
| A guard sees its guest's uptime | 1.7 to 1.9% in a day, unlisted or not | It must hold the leg, and know the heralds, which name the block |
| Self-tests tell the standby and one herald which block is on the leg | 1.07% in a day | Without them, nothing finds a guard that drops sessions |
| The first visit to a new block | 0.21%, against 0.012% | It shares the leg with the tethers, so it tells what any watched visit does. Serving it locally would let a page time whether its reader holds a block; we did not build that |
| Blocks claimed at one moment, while a mesh's doors are still opening | 122 pairs entered at one door, where 79 were expected | They are drawn from the same partial set. Claimed apart, it was 71 against 64 |

The last showed as a failing test. We changed the test twice to avoid it, and the second form could no longer find a planted leak, so the first is back.

A test with `--legs 0` later told an originator's route from a forwarder's by its form (0.65, where 0.5 is chance): it was first in its batch every time, against 73%.
A door opens at one of its router's reviews, and those fell on whole quarters of a second, for all simulated routers at once. Now it opens at a secret time of its own, and five seeds give 0.32 to 0.51. A secret phase for all reviews cured it too; a wait for owners' own doors alone did not.

## A leak that was the scorer's

Linking two blocks by routing had 52 hits over 16 seeds, where a blind guess expects 34. We suspected the doors that were still opening, as above. But the excess was all in `routing-together`, which only asks
which blocks appeared within 4 s of each other. About 450 do, so its guess is a tie, and ties went by the two blocks' numbers. Those are the same under every seed, so the seeds shared their luck.

| Experiment, with no routers at all | Hits |
| --- | --- |
| The same ties, and the times at which those 16 seeds planned their claims | 50 |
| The same ties and random times, 1,000 times over | 42, with a deviation of 6 |
| Nine other ways of breaking ties | 20 to 43 |

So the network added two hits, and the expectation was wrong. Ties now go by the block's address (e011219). Two fresh seeds with up to 16 blocks for each owner, scored the old way, gave 10, 8 and 9 hits for the three analyses, where 11 are expected.
