# A wide leg

**Problem.** A leg is as wide as its narrowest router, and is drawn by lot. Of 40 busy sites on wide lines, [11 had a slowest 1% of over 7 s](members-homes.md).
The only remedy, `--all-guards`, [named 17% of its owners](crowded-sites.md), where a usual leg names about 5%.

**Decision.** `--wide-leg` replaces it. If a router on the leg has under 20 Mbit/s, the owner's router opens legs to other near doors, one at a time, until one has none such. That door becomes its first guard, and is stored.
A fluid model gave 8.7% of such owners as named, against 6.1%, so it is the owner's choice. `status` offers it only to a crowded site with a narrow leg. A stored `all_guards` is read as `wide_leg`.

| Question | Chosen | Not chosen |
| --- | --- | --- |
| Whose guard changes | The router's, for all its sites | A further guard for the one site, which needs a second set of rules for outages |
| The width | 20 Mbit/s | 25, as in the model. A router that knows no rate counts as 20, and would always fail. The lab has no line between the two |
| Which doors | Four behind the present first hop, and then any, up to 24 | Only those behind the first hop, which cannot help if that friend is the narrow one |
| How often | One search a day, or after a restart | Whenever the leg is narrow. A router on it could then understate its width, and keep the owner moving |
| The owner's own line | Left out of the width | Counted, as for other uses. An owner on 10 Mbit/s then never found a wide leg, although its depot needs a wide guard |

A door on trial gets no tether, so it learns of no site.

We found no default that ends the lottery and names no more owners. Any rule that prefers wide paths shrinks the set of routers that could have drawn a guard.

**Not measured:** what it gains by itself, and how often it names an owner in a simulated study. `wick-lab sim` and `leaks` take `--wide-leg` for that.
In [ten meshes of 600](depot.md), every site that had it ended with a wide leg.
