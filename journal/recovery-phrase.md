# One phrase for every block

## The problem

A phrase written on paper once must bring back every block, including those claimed years later, so block keys derive
from one seed. Two routers share that seed as soon as a backup is restored, and a router put back from a disk image shares it
with its own past. If both derive "the next key", two unrelated sites get one host name, and the tie-break hands one site's
readers to the other. The workloads restart routers from old disks, so this is not a corner case.

## Options

Trying one key costs a derivation, an Ed25519 public key and two hashes: 19 µs
(`go test ./internal/home -bench Recovery`, AMD EPYC). Only the last option was built; the other rows are that figure times
their number of tries.

| Key derives from | Same block minted twice | Recovery |
| --- | --- | --- |
| The block's local name | Whenever two routers use one name | Needs the names, which are not on the paper |
| A counter | Always, after any restore | Instant, with a limit on gaps |
| A counter in a random 16-bit lane per directory | 1 in 65,536 per pair of directories, and always after a rolled-back disk | 65,536 lanes × 4 tries: 5 s |
| A random 20-bit slot per block | 8% for two routers with 300 blocks each | 2²⁰ tries: 20 s |
| **A random 39-bit serial, published in the claim** | 2 in 10 million, for the same two routers | One try per claim in the mesh: 0.5 s for 25,000 |

## The choice

The first four trade collisions against search, because they keep the index secret. It need not be: without the seed it is
only a random number. A claim's version has 64 bits and needs few, so the serial takes the high ones, and claims, their size and
their order stay as they were. Serials of one member's blocks are independent, so they link nothing. Every router stores every
claim, so recovery asks nobody anything. With real routers, `wick keys recover` found 410 blocks among 412 claims in 33 ms.

The price is that paper needs the mesh to remember the claim. A block that was never saved cannot be found, but then no reader
has reached it either. A mesh in which every disk is lost needs a backup file.

## Wrong guess

Lanes looked sufficient, with a check against the mesh before minting. But `claim` must work with no router running, and a
rolled-back disk keeps its lane, so only fresh randomness in each key is safe.

## A phrase that was shown, and then a kill

On a router with no keys yet, `keys remove` shows a phrase that it never stores. After SIGKILL or a power cut the next run showed other words, and nothing said that the paper was void.
Storing the phrase first would have mended that, but a flash disk may keep what is overwritten, and "the keys never touch the disk" is why members do this before they publish.
So only a hash of the phrase is stored. The next run asks for the paper and checks it against the hash. A member who had not finished copying gets new words, and is told that the old ones are void.
