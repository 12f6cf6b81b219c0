# Limits that break no promise

Thirteen of the project's limits had been put down as inherent. We checked each argument against the promises. Nothing was measured anew for this entry.
A limit is no bug if no promise says otherwise, or if two promises leave no other way. A high price is not enough.

## Limits

| Limit | Why it stays | Where the manual states it |
| --- | --- | --- |
| A rekey or a revocation holds only where it has arrived, so a seized holder is served on its side of a split | A router cannot tell a split that hides a rekey from one that hides none. Refusing in both would leave every site down in every split, against promise 3. So "current" is the best claim within reach. A friend who is in reach but slow is [another matter](bugs/long-silent-friend-hides-a-rekey.md) | [Promises](../docs/promises.md) |
| A `GET` may reach each holder, and one holder again after its restart | The promise excepts what is safe to repeat. Holders cannot know of each other's visitors without [another round trip](early-data.md) | [Sessions](../docs/protocol/sessions.md#early-data) |
| When a holder dies, a request that is not safe to repeat waits for minutes, and then fails | The holder may have acted on it, and may only be cut off. Asking another could do the work twice | [Failures](../docs/reading.md#failures) |
| A router with no friend up answers nobody, and takes some seconds to notice that it has none | That is itself a promise, and [the other options](audit.md#a-router-that-is-alone) give the member away. Silence can be noticed only by waiting | [Being offline](../docs/hosting.md#being-offline) |
| Whoever seizes the keys owns the blocks for good. Flash disks and snapshots may keep removed keys | Ownership is the key, and there is no authority to appeal to. No program can erase what a disk has copied. The quick start takes the keys off before the first site is made | [Keys](../docs/keys.md#a-seizure-with-the-keys) |
| A follower knows every link and reader's name, and can serve other pages or revoke links until it is retired | It needs the serving key and the links to serve. It cannot sign a claim, so it cannot keep the block | [A second router](../docs/second-router.md) |
| A disk that lies about `fsync` can lose a saved claim, and paper finds no block once every router has lost its disk | A program has only the disk's word. Every router in the mesh keeps a copy, so all would have to fail. No lying disk was tried | [Promises](../docs/promises.md), [a lost laptop](../docs/keys.md#a-lost-laptop) |
| Loops, and the sameness of routing messages, are checked only in simulation. `--legs 0` hides nothing | A loop is a state of many routers at one instant. The simulator runs the router's own code, and can stop time. A block with no legs is its member's choice | [Promises](../docs/promises.md#the-main-promises), [the threat model](../docs/threat-model.md#what-you-can-do) |
| wick does not hide from somebody who watches many lines, in a mesh of under 30 routers, or what a text says. It has been run only on Linux, and no outside expert has reviewed it | None of that is promised | [The README](../README.md#limits), [the threat model](../docs/threat-model.md) |

## Bugs

These arguments show a price, or a conflict between two promises that members can feel. Each is a known issue.

| What happens | The promise | Bug |
| --- | --- | --- |
| Observers name an owner by visiting, or by watching when the site is down | Nobody can tie a site to its member | [visitors-name-an-owner](bugs/visitors-name-an-owner.md) |
| Two sites recognise one reader, and a site with observers names some | A site cannot tell who reads it | [sites-recognise-a-reader](bugs/sites-recognise-a-reader.md) |
| A site gets one home line's worth from each holder | Promise 3, under a crowd | [crowd-exceeds-one-leg](bugs/crowd-exceeds-one-leg.md) |
| An answer is reset because it differs at the other holder | A connection outlasts failures on the way | [other-holder-resets-an-answer](bugs/other-holder-resets-an-answer.md) |
