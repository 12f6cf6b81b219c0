# tiny-mesh-trusts-an-unconfirmed-friend

State: open. Rank 3. Harm: exposure.

A mesh's first member, and any member of a mesh of a handful, exchanges its own traffic with an invited friend before confirming them.

**Found by.** Reasoning, while [invitations](../invitations.md#unconfirmed-friends) were built.

**Cause.** With no other door to hide behind, a router uses its own, and traffic reaches that by any friend.

**Fix.** None. Without its own door the first invitation would lead to no page, and in a tiny mesh each newcomer would take the inviter's sites down. Such a mesh hides no owner in any case.

**Test.** `node.TestAnUnconfirmedFriendCarriesNoOwnSessionInATinyMesh`, which is expected to fail.
