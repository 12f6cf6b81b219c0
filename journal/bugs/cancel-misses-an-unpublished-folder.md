# cancel-misses-an-unpublished-folder

State: fixed. Rank 1. Harm: lost data.

`history erase --cancel` said that no erasure waited, while one stood for another folder that the site had unpublished.

**Found by.** An independent test of operators' tools, by a model, on real routers.

**Cause.** [An order for unpublished folders](../lapses-and-remains.md) reaches them all. A second router's own commands knew only the main one, and neither router looked at any while some folder was published.

**Fix.** With a site's name, `--cancel` goes to all its folders, published or not, on either router. `wick history` lists their orders too. A second router's member can name any such copy by its path, to list it or to erase at once.

**Cost.** `wick history` and `--cancel` make one more visit to each second router. The latter fails if that visit does.

**Tried and failed.** Nothing.

**Test.** `e2e.TestACancellationReachesEveryFolderOfItsSite`.
