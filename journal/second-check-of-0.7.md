# A second check of 0.7

Another model that had written none of the code repeated [the first check](check-of-0.7.md) on later commits, with its clients and checkers. It added what that had left out. Its scripts are not part of the project.

**No run lost a file, gave a wrong byte, went back to an older version, let a revoked link in, or brought a request twice.** It found [one small bug](bugs/stopped-fetch-blocks-the-next.md), which is fixed,
and showed that [a listed one](bugs/stalling-friend-delays-the-start.md) needs no hostile friend.

## Method

Between 20 and 32 real routers shared two or three cores, mostly beside another run. They waited 0.7 to 2.1 times as long for a processor as they ran, unless a row says more. The checkers noticed all 28 faults that were planted in two records.

- **Upgrades.** 0.6.0 set everything up and ran under load. All routers then upgraded within 20 s, and two in five were killed again during their first start. Later, their disks of 0.6.0 were put back.
- **Clocks.** A build whose `time.Now` can be shifted ran with clocks that were wrong by 50 s to 400 days, either way. They also stepped while routers ran. The kernel's dates of files stayed true, except for the edits' own.
- **Uplinks.** All that a router sent passed one queue of 3 to 50 Mbit/s.
- **Tolls.** One run of 50 minutes had the product's own pace. *Quick tolls* is a build that moves them 100 times as fast, and takes a small mesh for a full one.

| Load, and its faults | Commit | Seed | Requests | Faults | What the checker objected to |
| --- | --- | --- | --- | --- | --- |
| Folders, upgrade | 739bab45 | 880002 | 2,353 | 23 | Nothing |
| Programs, upgrade | 739bab45 | 880003 | 3,689 | 38 | Nothing |
| Folders, clocks | 739bab45 | 880004 | 2,165 | 38 | One site waited for `wick confirm`, as below, and its second router lacked one edit meanwhile. The check's own shell ended one paused router with SIGHUP |
| Programs, clocks | 739bab45 | 880005 | 3,481 | 41 | Nothing |
| Folders, empty disks | 739bab45 | 880006 | 2,234 | 23 | Nothing |
| Programs, uplinks, 72 routers. Sixteen took tolls of 1 to 3 | 739bab45 | 880001 | 14,315 | 72 | 11 failures while a site's only router slept for 75 s, which no promise forbids |
| Folders, splits, nights and old disks | cbc77277 | 880007 | 3,133 | 34 | Nothing |
| Programs, uplinks, quick tolls of up to 16, three times the downloads | cbc77277 | 880008 | 3,519 | 48 | 51 waits over 30 s and five broken takeovers, nearly all [long transfers on overloaded lines](bugs/uploads-crawl-on-overloaded-links.md). 21 failures while a site's only router was cut off, or its friends were down |
| Folders, depots, uplinks, quick tolls | cbc77277 | 880009 | 2,662 | 20 | Three downloads of 1 MB crawled until their clients gave up |
| The same lines with no fault or depot, and no tolls yet | 13d7e39d | 880009 | 1,864 | 0 | Two downloads outlasted their clients' 50 s. 1 MB took a median of 28 s, and 99% of pages 24 s |
| That, with quick tolls | 13d7e39d | 880009 | 1,894 | 0 | Nothing. Those times were 16 s and 10 s |
| Folders, clocks, depots | cbc77277 | 880010 | 2,658 | 38 | One site waited for `wick confirm`, and refused 23 requests |
| Folders, all kinds but clocks | f20b751d | 880021 | 3,658 | 34 | Nothing |
| Programs, all kinds but clocks and stutters, also by `mesh.Dial` | f20b751d | 880022 | 6,447 | 55 | Nothing |
| Folders, upgrade, splits and old disks | 24411e20 | 880023 | 2,438 | 16 | Nothing |
| Folders, kills, splits and old disks | 27dac76e | 880024 | 2,337 | 23 | Nothing |
| Programs, by the mended `mixed-load` | 24411e20 | 74960 | 8,902 | 41 | 19 failures and 10 waits of up to 45 s at a site whose only router was cut off for 35 s, and then starved beside a dead friend. Three requests were reset after 41 to 44 s, when a router of their site was killed and came back on an old disk. Those were not traced further |

f20b751d and 24411e20 have the code that was frozen for the release, and 27dac76e adds [one later fix](bugs/snapshot-misses-a-held-up-notice.md). cbc77277 was a branch with the fixes for [former arbiters](bugs/unnoticed-snapshot-counts-old-arbiters.md) and [unstored changes](bugs/unstored-change-outlasts-its-undo.md), before they landed. A run of 0.6.0 on the same uplinks did not start, since the script asked for a depot.

Both waits for `wick confirm` are [as the manual says](../docs/second-router.md#when-a-router-is-away): a first router was put back on an old disk after edits that its second had missed. Its status named that.
It also called the second router "in step", while that one called itself behind and did not serve. Each is true of what that router has, but the two read as a contradiction.

## Ailments together

The first check had 139 waits over 30 s and 136 failures with seed 770201, and had not traced them. A seed does not fix the faults, so those were played again from the record, at their times.
Each request was then sorted by whether a way of sound routers led from its reader to a holder.

| Run | Waited for a processor, to time run | Late; failed | No way at all | The reader stuttered | Every way or holder stuttered | The rest |
| --- | --- | --- | --- | --- | --- | --- |
| The first check's, of 6,119 requests | 4.0 | 139; 136 | 0; 80 | 37; 23 | 80; 33 | 22; 0 |
| 739bab45, 8,532 | 3.6 | 193; 147 | 0; 113 | 65; 12 | 123; 21 | 5; 1 |
| 13d7e39d, 9,098, alone on six cores | 0.4 | 165; 171 | 0; 135 | 60; 13 | 90; 20 | 15; 3 |

So crowded cores were not the cause. Two further runs are void: the script drew other sites in one, and in the other the end of its shell killed the paused routers.

A router that stutters runs for 2.5% of the time, which is [a listed bug](bugs/starved-routers-refuse-and-reset.md). The checker had taken it for sound, and had wanted new connections to outlast a sleep of 75 s.

Most of the rest were behind one router that had restarted beside a stuttering friend. It [waited for that friend](bugs/stalling-friend-delays-the-start.md) for 33 s, though another was sound, and the routers behind it waited too.
The logs show that in the second run, and the other two have the same readers and times. One form in each run went unanswered for 66 to 120 s, after a router of its site was killed just as it was sent.
The four failures are `GET`s that broke at a rekey, which the promise allows. Three waits of the first record and two of the second, of 30 to 50 s, were not traced to their end.

## Releases and links

`wick release fetch` ran 40 times between real routers. It refused every release that was older, renamed, unsigned, cut, lengthened or changed in one bit, and kept nothing of those. It outlasted the friend's restart, a cut of 12 s and a loss of 15%.
A signed program of 42 MB took 599 s on busy cores. Five fetches showed [the bug](bugs/stopped-fetch-blocks-the-next.md).

At 13d7e39d, revoked, wrong, bare and cut links were tried by `mesh.Dial`, `wick tun`, a forward and `wick connect`, at a program that speaks first. None got a byte or reached the program.
With the true secret and a wrong pass, a dial succeeds while no link is revoked, and then hangs. The first three tries proved nothing about that commit, since its quicker handshake is only for ports that are known to speak HTTP.

## Fault scripts

At 739bab45, 183 of 193 scripts passed as they are, and `new-address-stalls-chromium` has passed since its fix. [One listed bug](bugs/full-follower-waits-for-consent.md) failed. One failed for want of the project's history, and passed with it.
The other seven need mended copies, and so does one that passes by chance. Four of the first check's copies had been weaker than their originals, and were made stricter. Seven pass. **The mended `mixed-load` failed its one run,** on waits and resets alone, as the table above has it.

| Script | What broke it | The review of its copy |
| --- | --- | --- |
| `old-disk-lets-readers-pose`, `reader-forged-after-an-upgrade` | The reader's field has a secret name | As strict. The visitor even knows that name |
| `proxy-changes-the-address` | curl drops an empty query | As strict |
| `tun-nickname-sticks` | Links of 66 letters | It had used a public site. It now uses the secret link's short form |
| `ended-go-program-refuses-visitors` | A visit keeps to one holder | It had tried only new visits. Those that began before the program ended now count too |
| `upgrade-before-the-rest` | The stored formats | It would have passed if it could read no herald at all. It must now find those of a later block. A first mending wanted heralds of the early blocks, which rightly name none |
| `herald-forgets-tether-that-it-lists` | `--all-guards` is gone | `--wide-leg` had nothing to do on wide lines. The guard must now really change. It is still weaker, since nothing leads back to the first guard; [the bug's own test](bugs/herald-forgets-tether-that-it-lists.md) has that |
| `mixed-load` | A body ends a connection to a port that is told its readers | Its client now heeds `Connection: close`. The original also had three waits of 30 to 33 s on crowded cores, which were not traced |

## Not covered

What observers learn, hostile members, recordings, power cuts, a real suspend, large meshes, tolls that have settled at their true pace, and systems other than Linux. No folder's first router got an empty disk.
