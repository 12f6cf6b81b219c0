# A follower shows one whole edition

**Problem.** While an edit's bytes were on their way, a follower showed the version before, path by path. So [a new page came with its old pictures](bugs/new-page-comes-with-old-parts.md), and for as long as the first holder stayed off if it failed just then.
A list [named an edit that no running router had](bugs/list-names-a-lost-edit.md), since lists went by the edition and pages by the copy.
A review had also traced 10 of the 22 latest wrong answers between holders to that showing, and to how followers reconciled it.

## Options

| Option | Result |
| --- | --- |
| Show no earlier version at all | Not built. Every edit that is under way when the first holder fails would give 503 until it returns. Many tests of availability ask for that file, and the audit excuses it only after 9 s |
| Delete the notice by which a follower publishes past an absent one | Tried together with the arbiters' new rule. Three tests of availability failed, so it stays |
| Let the copy run ahead, and serve the earlier edition from its bin | Not built. It needs no change to copying. But the bin may give way on a full disk, and the copy on the disk stays a mixture. The audit also takes an old answer for wrong unless the copy is really behind |
| Copy one edition after another | Not built. A small edit would not even be fetched before a large one had come, and one scan's changes would still mix |
| **Stage later editions' files, and move the whole copy on** | Built |

## The rule

A follower remembers the editions that merges have replaced, and *offers* the earliest. Readers, lists and the copy all go by that one. `replica.State.Offered` names it, and `Shows` says what a path gives. The folder's handler and the model both call these.

It goes on to a later edition when it has all files of that, when a change is firm or shown by another holder, or when the offered one has a file that it lacks and the site has since replaced.
Followers without their first holder publish the earliest of the editions that they offer. One that is further on asks the others what they show, and relays that.

A site's only follower also stores how to get from its edition back to the offered one. Its acknowledgement then waits for a second write, and a restart amid an edit takes no file down.

That replaced the lists of paths that followers told each other, the giving up of single versions, publishing without bytes and its lapsing, and the five-step search in `openPage`.
A follower of 0.7.0 still sends its list, of which only the earliest point is used.

## What it costs

- A deletion now waits for the edits before it, for up to 9 s. If the first holder fails meanwhile, the file stays up with the rest of that edition. To drop it at once would break the old page whose picture it was.
- If the first holder fails while one file is uncopied, readers also go without the edits of the seconds after it. They used to get those.
- A follower that cannot copy holds the others at its edition, while the first holder is away.
- A file is hashed twice at a follower: when it is staged, and when it takes its name.

One thing became quicker. A small edit used to wait for 9 s whenever a film was being copied. It now waits only if the film is under 9 s old.

## Checks

The model has a new invariant, **whole**: once any holder would give a file, none gives at another path what had been replaced by then. With the old behaviour planted, it fails on its first random story.

## Wrong guesses

At first each of several followers gave up its earlier editions whenever its lease lapsed, and again at any message that came meanwhile. In a starved run of the audit's plan `followers`, both then seem to have refused a small file, 18 times, whose first holder was cut off 0.9 s after its edit.
Only a lease from the first holder can follow a lapse without bringing another follower's notice, so only that now ends them.

A signpost for an absent follower at first ended the earlier editions of the present ones, if it reached them before the answer to their acknowledgement. An older test then failed about one run in 30. Changed paths now only wait for that answer. That test still failed 2 runs of 890, [in another way](bugs/two-of-three-followers-stay-stopped.md).

The first plan kept "a deletion shows at once". That needs a second agreement among followers, and a deletion followed by a new file could reach two of them in different merges. It was dropped before it was built.
Serving from the bin looked sufficient until the audit's check was read.
