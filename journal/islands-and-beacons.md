# What an island can learn

**Problem.** Two runs of 40 real routers showed that being cut off still gave owners away.

- An owner upgraded from 0.1.2 with its three friends. It remembered no doors, took those four routers for the mesh, and signed beacons that named only them. Anyone can read a beacon, at any later time.
- A block that was to stay dark only kept away from the fallback heralds. If one of its named heralds lay in the island, it was served there.

The first has a twin: a new member whose only friends are cut off. In both, the router's own table looks like that of a small, whole mesh.

| How such a router could know | Why or why not |
| --- | --- |
| A friend speaks an older version | The owner's friends had all upgraded. And one who never does would hold its neighbours back for good |
| The directory names heralds that have no route | Beacons of 0.1 name none, and anyone can mint blocks that name dead doors |
| Name no heralds in any mesh of under 16 doors | Islands can be larger, and small meshes would rest on fallback heralds, which a minter can seize |
| **The number of doors that its stored guards were drawn among** | Chosen for the upgrade. Release 0.1 stored it |
| **Friends tell how many doors they remember** | Chosen for new members. It needs most friends to agree, and says nothing of blocks |

A router that has seen under two thirds of what it expects cannot wait, since a claim must be saved in a split too. So it signs a beacon with no heralds, and the fallback heralds serve until it has seen the rest.
Such a beacon shows that its owner was then in some island, but not which. In the upgrade, the stranger's directory now lists no herald for the five blocks.

A dark block now refuses every visit while over half the remembered doors have no route, and none of 20 was served. Doors under repair count as missing, or the first seconds after a cut would show.
Its open sessions lose their flows without a reset, which would have been a reply, and they resume afterwards. A guard inside the island still sees that its guest's leg stays up.

Memories forgot a door in a day, after which an island passed for the mesh and its owners drew heralds in it. In an island that now takes a month. It cannot be never, since a mesh may really shrink.

## A wrong turn

In real cold starts a quarter of the blocks signed their first beacon among under 32 doors, and kept three heralds for up to an hour. We had a beacon that was under five minutes old drawn again within 8 s if the mesh outgrew it (c3e92d1).
A minter in a young mesh then made every beacon look outgrown, and `seize-fallbacks` cost 3 pages of 140 where it had cost none. It was taken back in 98ab8fb.
