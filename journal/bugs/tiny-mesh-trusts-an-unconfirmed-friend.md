# tiny-mesh-trusts-an-unconfirmed-friend

State: fixed. Rank 1. Harm: exposure.

A mesh's first member, and any member of a mesh of a handful, exchanged its own traffic with an invited friend before confirming them.

**Found by.** Reasoning, while [invitations](../invitations.md#unconfirmed-friends) were built.

**Cause.** With no other door to hide behind, a router used its own, and traffic reaches that by any friend.

**Fix.** A router never uses its own door as guard or entry while it has an unconfirmed friend. `wick status` and the commands that wait for the mesh say whom to confirm.

**Cost.** A first member's sites open only after `wick friend confirm`. In a mesh of a handful, an unconfirmed friend can keep the inviter from reading or serving.

**Tried and failed.** Nothing.

**Test.** `node.TestAnUnconfirmedFriendCarriesNoOwnSessionInATinyMesh`.
