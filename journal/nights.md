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
