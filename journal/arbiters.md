# Arbiters for second routers

**Problem.** A follower that is cut off from its first holder cannot tell whether that is off or is publishing beyond a split. If both go on, readers get two versions.
Release 0.6.0 let only the side with most of the remembered mesh go on. That stopped lone followers and edits [each night](nights.md), and it had no rule for meshes of under 16 routers, for even halves, or for sites with `--stay-dark=false`.

**Decision.** Each follower names a few lasting doors, and both holders count routes to that one list. [The protocol](../docs/protocol/holders.md#arbiters) has the rules.

## Options

These figures are from a model with instant routes, over meshes of 20 to 30,000 routers, with one seed. Only the last was built.

| Who may go on | Two versions in a week's even split | A lone follower is held back, when two thirds sleep |
| --- | --- | --- |
| Both sides | Always | Never |
| The side with most of the remembered mesh | Possible with even halves, and in small meshes | 34–37% of the time |
| The side with most of the last minute's mesh | For 53–100% of it, among up to 3,000 routers | Not recorded |
| **The side with most of one agreed list** | Never | 0–2% |

In that model, arbiters held a follower back for up to 18% of the first two days, 14% of a blackout of 30%, 27% beside a minter, and 61% after a mass departure. `wick confirm` is the way out of each.

## Where the build departs from the model

- **The list is every door that has lasted half as long as the second most lasting,** where the model took the best quarter. With no history, that is up to 15 doors, so a young mesh of five survives any two failures. With history, two routers that stay on are enough, whatever their share.
- **It is named whenever it has changed,** and not daily. Equals keep their seats, so that is seldom, and a mesh that empties in the evening is followed while the two still meet.
- **A router's own door starts anew after each absence.** A laptop never misses its own door, which would have been the only laptop's on its list. To leave it out always would show a router that stays on. Both were argued, and neither was measured.
- **A change takes [a notice](bugs/unnoticed-snapshot-counts-old-arbiters.md),** so that no snapshot counts the old list. A list that is steady therefore stays.
- **Routes must last for 3 s.** A route outlives its path for a moment, and a signpost takes one to spread.
- **Followers get each other's lists,** since one can publish a change by a notice that must stop the others.
- **Before a list is agreed, the whole remembered mesh is the list.** That covers an upgrade, and a follower that has joined through another. The first list then needs no case of its own.

## Figures

The product's census was run on real route tables that were told directly which doors were open, for ten days and five seeds. A third of the routers stay on, but for one hour in a hundred. The others are on for eight hours, and one in twenty is then left on overnight.
Each cell is the share of the last three nights for which a lone follower may serve.

| Scene | Most of the mesh, as in 0.6.0 | Arbiters, with the count of rounds removed | Arbiters |
| --- | --- | --- | --- |
| 18 routers | 15.0% | 14.4% | 100% |
| 36 | 14.7% | 60.3% | 100% |
| 150 | 17.0% | 81.7% | 100% |
| 36, and 100 doors that are minted by day | 25.0% | 25.0% | 100% |
| 36, and [100 that are minted for six days](bugs/patient-minter-becomes-the-arbiters.md) | 8.9% | Not run | 75.0%, and 93.8% since steady lists stay |

When the follower is the laptop, its first holder reaches the arbiters for 100% of those nights, among 36 routers.

Whole routers in virtual time were split 2 to 3, 4 to 4, 4 to 13 and 9 to 9, with either holder on either side, and with the follower present or away. None of the 12 cases gave two versions, in 8 runs. All 12 did when every list counted as reached.
In the first run, four even splits served neither side, since the failed router between them was an arbiter. A split at 20 moments of a change of the list, with and without a crash, gave none either.
Tests fail on each of these planted faults: either holder ignores the arbiters, the follower drops the old list at once or ignores the new one, a signpost counts at once, a follower publishes without the others' lists, or a laptop names its own door.

The audit found no breach in one run each of `followers` and `upgrade-followers` with seed 9, and of `merges` and `dark` with seed 1. Its routers were short of processor time in all four.

## Price

- A mesh of under 16 routers used to serve both sides. With half of it off and no history, a lone follower now stops, and edits past an absent follower wait. The samples of release 0.3 in the upgrade tests met just that: three of six doors were in reach.
- The first edit after a follower has long been away appears 3 s later.
- A follower is owed a signpost after 9 s of silence, where it was 14, so that an edit still appears within 15 s. [What signposts show](../docs/threat-model.md) of short absences was not measured again.
- Each list adds up to 260 bytes to a message that carries a position, and each remembered door 2 bytes to `hiding.state`.
- A first holder learns which doors a follower has lately missed, and so [its side of past splits](bugs/island-shows-its-owners.md).

## Wrong turns

The wait of 3 s first came on top of the 14, and an edit took 16.8 s. Once the signpost went out earlier, the first edit appeared before the follower counted as silent, so the next waited for over 2 s in 2 of 25 runs. Now the first waits until it is late, as before.

The test of nights first let the first holder leave after most laptops had. Whatever was reachable then made good arbiters, so it passed with the count of rounds removed. Only the planted fault showed that.
