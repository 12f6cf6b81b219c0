# old-disk-meets-removed-friend

State: open. Rank 2. Harm: exposure.

On an old disk, a friend whom you have removed since has a tunnel again until another friend has brought the router up to date. Run `wick friend remove` before you start it. Every member can also see that somebody has removed a friend.

**Found by.** A reading of the code and the documents, by a model.

**How it showed.** It was documented.

**Cause.** The router learns of the removal only through a tunnel, and cannot know which of its friends is the removed one. The notice goes without guards, so that this friend does not learn them, and its beacon shows that.

**Fix.** None within the design: any first tunnel may be the wrong one.

**Tried and failed.** Nothing was built. Asking the member to confirm each friend on a copied directory would keep an unattended router off the mesh, and would miss snapshots.

**Elsewhere.** A removed friend who is the only one up can withhold the notice, as any only friend can withhold news.

**Cost.** None.

**Test.** `home.TestAnOldDiskNeverMeetsARemovedFriend` is expected to fail.
