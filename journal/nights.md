# A mesh of laptops at night

**Problem.** Release 0.6.0 neither served nor announced a site while over half of the doors that its router remembered had no route. That was meant to hide an owner from the routers that are cut off with it. But a night looks like a split.
With 10 of 18 real routers switched off in turn, 0 of 10 pages came between the rest, and `wick link remove` exited with 3. One member who added doors and closed them could do the same to everybody.

## What darkness hid

- With 8 of 30 routers cut off, a reader outside read all 40 outer sites and none of the 40 inner ones. That is the very fact that darkness was to hide.
- Study E named 1.32% of owners with darkness and 1.17% without. Its heralds alone named 0.10% and 0.41% (one seed).
- Each router went dark by its own memory, which linked one owner's sites. In a model of 300 routers, the 100 that were always on had 77 patterns.
- The loss is real where nights shatter the mesh. In that model, ideal observers name 21% of the owners who are always on, against 9% if all went dark at the same instant. They name over 95% of laptops either way.

## Other rules for darkness

These were modelled with instant routes, and not built. Each cell is the percentage of joined readers and owners whose site is dark, over meshes of 20 to 30,000 routers, from one seed.

| Scene | 0.6.0 | The last minute's majority | At least 30 in reach | Only steady doors count | Only islands under 16 |
| --- | --- | --- | --- | --- | --- |
| Two thirds sleep | 18–21 | 0.3–0.8 | 0–18 | 0 | 0 |
| Growth from two routers | 6–49 | 0.2–1.2 | 0–16 | 0 | 0 |
| 60% leave at once | 25–100 | 25–100 | 0–100 | 42–85 | 0 |
| Minting for two hours | 33–100 | 2–100 | 0–100 | 0 | 0–35 |
| Minting for a week | 25–80 | 1–79 | 0–80 | 0–54 | 0–17 |
| A split of 70 to 30 | 12–17 | 12–17 | 0–14 | 12–17 | 0 |

Every rule lets a minter darken others. The last hides almost nothing: 20.4% are named, against 20.8%.

**Decision.** A site is served wherever its router is. What a split shows is [a stated limit](bugs/island-shows-its-owners.md), and `--stay-dark` stays for those who choose it.
No migration is needed: 0.6.0 stored `stay_dark` only for a member's own choice, and its default was the absence of `serves_islands`.
Second routers still need a majority of something, and got [arbiters](arbiters.md).

## Figures

Eighteen routers' cores ran in virtual time, with real tunnels. Six stay on, and twelve are on for eight hours a day. Every 30 s, just after laptops have come and gone, a reader asks a router that is joined to it for 5 KiB, which must come within 30 s. Each row is one run with seed 1.

    go test ./internal/core/node -run ThroughTheNights -timeout 30m -nights 3

| The routers that stay on | Release | Days | Pages that failed |
| --- | --- | --- | --- |
| Are joined among themselves | 0.6.0 | 1 | 1,919 of 2,880 |
| Are joined among themselves | This | 3 | 0 of 8,640 |
| Are scattered | This | 3 | 0 of 7,698 |

With 10 of 18 real routers off, 10 of 10 pages now came, and `wick link remove` exited with 0.

With the defaults, study E names 1.02% of owners by their guards and 0.36% by their heralds (one seed). The ring of islands had no loop, and none of its 6,583 scored pages failed. Of the 561 that had waited for the heal, 37 did.

## What else needs most of the mesh

| What | At night |
| --- | --- |
| Starting, claiming, rekeying, removing a link or a friend, inviting a second router | Works: `e2e.TestMembersCanDoEverythingAtNight` |
| The agreed time | A router that starts then has no witnesses, and goes by its own clock. That [costs a round trip](bugs/wrong-clock-locks-out-without-witnesses.md). Asking whoever is awake was not built, since a minter's doors never sleep |
| Replacing a site's heralds | Waits for the day. The fallback heralds serve meanwhile |
| Shelves | Are not used |
| A path between those who are awake | No rule makes one. In a model with random sleepers, the largest part at 03:00 held 12–50% of them. `wick doctor` therefore asks a router that stays on for two friends that do |
