# restore-only-overwrites-another-folder

State: fixed. Rank 1. Harm: wrong answer.

Restoring a linked folder overwrote the folder that the link had since been pointed at.

**Found by.** An independent test of this release's fixes, by a model, on real routers. The fault came with them, and was in no release.

**Cause.** [The first fix for linked folders](restoring-one-file-takes-down-a-linked-folder.md) wrote through today's link.

**Fix.** A restore writes through no link.

**Cost.** The link becomes a folder of links.

**Tried and failed.** Nothing else was tried.

**Test.** `mirror.TestRestoringAPathBehindALinkChangesNoOtherPage`.
