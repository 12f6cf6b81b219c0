# What wick cannot know

**The problem.** Seven entries under wrong answers and exposure had resisted every fix. A review argued that each is impossible, by naming two histories that look alike to the router.
While they stood as open bugs, wick's promises and messages still claimed what it cannot know, with a list of exceptions.

**The rule.** A limit is what no price removes, and somebody other than its author must first fail to refute the argument. wick must then claim only what it knows.
Here a model that had written neither the arguments nor the code tried that for six. The attempts are by reasoning, and none was built. [The seventh](bugs/link-shows-as-a-command-starts.md) has its own entry.

## A rekey that only a silent friend knows

[The argument](bugs/long-silent-friend-hides-a-rekey.md) is that a dead friend and one beyond a split send the same packets: none.

| Attempt | Why it fails |
| --- | --- |
| Leases, renewed by a key that is kept apart from the router | Whatever renews while the owner is away is online, and can be seized with the router. A split that outlasts the lease stops the honest site too, and one that does not is still served by the thief |
| A rekey counts only once most of the old claim's heralds know it | The thief has the serving key, and names new heralds on its own side |
| Arbiters named in the claim, which a reader must reach | It works, and it is the only attempt that does. But the smaller side of every split then reads nothing, and neither does a mesh whose arbiters sleep. The third main promise forbids that |

So the first and third promises cannot both hold through a split. **wick now claims** that traffic goes by the best claim that has reached the reader's router, and `wick rekey` says that a router which is cut off can still reach the old holders.

## Two rekeys under wrong clocks

[The argument](bugs/wrong-witnesses-misorder-rekeys.md) is that a later rekey under slow clocks looks like an earlier one.

| Attempt | Why it fails |
| --- | --- |
| Order by a count of the mesh's events in place of a clock | Each side counts its own, and nothing relates the two counts |
| Have the member write a number on the paper with each rekey | The paper is then the missing channel. A copy of the paper, or a backup file, has the old number |
| Let both lose, and ask | Nobody serves the site meanwhile, and "the same tie-break everywhere" is lost |

**wick now claims** that a rekey beats every claim that its router has heard of, and the command says so. The loser of two says that it is superseded.

## A restore that looks like an undo

[The argument](bugs/undated-restore-passes-for-an-undo.md) is that one `cp` is either.

| Attempt | Why it fails |
| --- | --- |
| Ask which program wrote the file | It takes root, and `cp` does both |
| Ask the member at each step back | A generated site steps back with each removed post, and a version that wick never saw is no step back |

**wick now claims** that the site shows what the folder holds. No later version is lost by it, since a second router erases none unasked.

## An edit that leaves no trace

[The argument](bugs/traceless-edit-waits-for-hashing.md) is that an unread byte looks unchanged.

| Attempt | Why it fails |
| --- | --- |
| Have a follower ask the first router to read the file at each request | It serves the old bytes whenever that router is off, which is when it matters, and every page waits for a whole file |
| Serve only from a copy that wick owns | The edit is then just as late, at the first router too |

**wick now claims** 15 s from when it sees a change. `wick confirm` has it read every file again, at full speed.

## A removed friend on an old disk

[The argument](bugs/old-disk-meets-removed-friend.md) is that the disk is the same whoever was removed, and asking anybody takes a tunnel.

| Attempt | Why it fails |
| --- | --- |
| Dial nobody at a start, and have friends' hellos carry the removal | The removed friend's hello carries none. To wait for a second friend stops every router with one friend up, and two routers that start together never meet |
| A first tunnel that carries only notices | It still shows the router's address and that it is up, which is the harm |
| Keep the removal outside the directory, in the machine's own counters | Few members' machines offer one, and a snapshot of a virtual machine takes it along |

**wick now claims** that the tunnel ends once another friend has brought the router up to date, and the status then names that friend.

## Names that no pattern finds

[The argument](bugs/names-that-no-pattern-finds.md) is that any word can be a name.

| Attempt | Why it fails |
| --- | --- |
| Search every byte for names that the member lists | It finds those names where they are plain text, and nothing else. It also puts the real name beside the pen name's keys on the router, or a hash that a list of names reverses. It was not built |
| Serve only formats that wick writes anew | An archive must keep its bytes, and a name in the text itself stays |

**wick now claims** to hold back what it finds in the fields that the manual lists, and says that finding nothing proves nothing.

## What two fixes left

Dated hellos and the floor in friends' pages each left a rest, which their author called impossible. The same model tried to refute those.

| Rest | Attempt | Why it fails |
| --- | --- | --- |
| [A hello that is passed on at once](bugs/undated-hello-draws-an-answer.md) | Name the dialled address inside the hello | A router behind NAT does not know its own addresses for sure, and the usual replay goes to the very address that was dialled |
| The same | Answer a new address with a challenge first | The challenge is the one answer that shows the router |
| [A replay when everything is old](bugs/lost-pages-allow-an-early-replay.md) | Have the guard remember first packets | A hostile guard is the one who replays |
| The same | Take a first packet only under a key that was made since the start | Readers must learn that key, which is a round trip or a beacon at each start. The first is what the default does, and the second shows when the owner restarts |
