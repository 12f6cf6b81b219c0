# cap-takes-down-site-with-no-legs

State: fixed. Rank 2. Harm: availability.

A site with `--legs 0` went down for the rest of the month when its router reached `monthly_gb`, while `status` called it reachable.

**Found by.** An independent test of routing, by a model.

**Cause.** The block named its router's own door as its herald. Without transit that door is no longer advertised, but the router still counted it as reached.

**Fix.** Without transit the census counts the router's own door neither as reached nor as a fallback herald. The block then tethers to fallback heralds, as it does whenever its heralds are lost.

**Elsewhere.** Any block of a small mesh that has its own router's door as a herald uses the same count.

**Cost.** None.

**Test.** `node.TestASiteWithNoLegsOutlastsItsRoutersCap`, which fails on 0.3.1. The finder's script passed with and without its trigger, in two runs of each.
