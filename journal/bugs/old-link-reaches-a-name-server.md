# old-link-reaches-a-name-server

State: open. Rank 3. Harm: exposure.

A secret link of 63 letters, as releases before 0.7.0 gave them out, reaches your provider's name server if a program looks it up by itself.

**Found by.** Reading, by a model. It is left from [a wider bug](link-reaches-a-name-server.md).

**Why no price removes it.** The text is already in readers' bookmarks and mail, and no part of wick lies between their programs and the name server. wick could only stop honouring it, and links must stay valid. Refusing the short form alone would gain nothing, since anybody can work out the long one from it.

**Tried and failed.** Nothing was built. A rule for `.wick` in the resolver needs root at each reader's machine.

**Attempt to refute.** An independent test, by a model, gave both forms to eight programs beside a name server of its own: getent, curl without a proxy and with `socks5`, wget, ssh, git, Chromium and Firefox.
All eight sent it the short form, and none the long one. Seven never touched wick, and curl with `socks5` asks before it names the site to the proxy. Further secret letters in the long form would not help, since the short one must open the site alone.

**What a member can choose.** Readers who take the longer form leak nothing further. `wick link remove` revokes a link that may have leaked.

**Open again.** A later review of the limits, by a model, found a design that has not been tried. wick cannot stop the question, but it can make what has leaked worthless. Each such link could end at a date that its owner is told, with a successor ready, unless the owner keeps it by an explicit step.

**Weighed again, and not built.** No state says which links were ever given out with 63 letters: every link has both forms, and 0.7.0 recorded nothing as it upgraded. Ending all links that are older than this release would shut out readers whose links never leaked.
A holder sees which form a reader uses, so it could date just those links. That takes a new field of each link, which second routers and old disks must also heed.

**Test.** `tun.TestALinkOfAnEarlierReleaseReachesNoNameServer`, which is expected to fail.
