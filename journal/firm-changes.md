# Firm changes

## The problem

A follower hears of an edit before it has the bytes, and meanwhile shows the version before. Its own clock limited that, and stood still while the first holder was silent, so that a file did not go down with its first holder.
On starved routers, meetings stall while both holders are up, and readers [got files that were 54 s out of date](bugs/stalled-meeting-serves-old-file.md).

## Options

Only the last was built.

| Option | Against |
| --- | --- |
| Let the follower's clock run on | Every edit in the first holder's last seconds takes its file down for the whole absence. Late news still counts as new |
| A lease: a follower that has not heard lately takes a reader only after every other holder has declined | Each request shows whether the first holder is off, and is slower just then |
| Merge a change only with its bytes | A film holds back every deletion |
| **The first holder says which changes are *firm*, and a follower has missed a change until it says the same** | One more vector in each position |

A change is firm after 9 s, or once the follower has copied it. At 13 s the first holder posts a signpost for a follower that has not said so. So either the meeting or the mesh ends the showing, and the mesh floods over every link.
Followers pass on what is firm, so one that hears of a change from another shows the version before too. It used to answer 503.

## What the first version got wrong

The older tests found all three.

- A signpost shut out a follower that lacked only one file's bytes. If every follower has the stamps, it now names their list, which lets them serve all else.
- A follower that returns can date nothing, and calls all changes firm. That ended the showing at the other follower. Its word now counts only with news.
- Every follower that returned beside another gave the notice that it had passed the signpost. It need not while it hears one for which the first holder will post.

A review then found one more way. A signpost for an absent follower is posted at once, before its change is firm. Another follower that merged both, and whose acknowledgement was lost, showed the old file for good. Its notice is now one of its own, which stands for the acknowledgement. Using that of `wick confirm` shut out confirmed followers.

## Margins

Four runs of the plan `followers` shared six cores, and routers waited 16 times as long as they ran. Posting a signpost took 0.2 to 3.1 s. Waiting for followers to merge it often took all of its 3 s, and now has 1 s.

## Why meetings stall

In one logged run a follower heard no news for over 30 s, while its meeting stayed open and four asks for a relayed file of 3 MiB went unanswered. From reading the scheduler: a flow that has carried megabytes counts as a download, and gets only a trickle on a full link. Only the first 32 KiB of a long relay now travel within the meeting, and the rest on a connection of its own, if that can be had. Copies leave the meeting once it has brought 512 KiB.

Readers of a file that nobody could give also tried one after another, and waited for over a minute. They now share one failure.

One run had 23 refusals from a follower that was two versions behind, while the other still showed the version before the last edit. A follower now relays that one if nobody has the latest.

## Small files

In those runs a copy's new connection took 4 to 8 s, while the meeting brought news in 1 to 2 s. Each further edit began the fetch anew, so a file of 500 bytes stayed uncopied for 36 s.
Up to four files of 256 KiB together now travel [within the meeting](bytes-in-meetings.md).

## A first holder without its folder

In a starved run of `disks`, a first holder restarted without its disk while a large edit was still being copied. A signpost is due 6 s after a start, and the follower had probably not met it again by then. The file got 503 from that moment until the disk was back, although nobody had a later version to give.
Such a holder now starts these times only once its followers have come, or after 25 s. To have the follower go on showing the file in spite of a signpost was not built, since it cannot tell how old the edit is.

## What is left

Before the two changes to relays, the plan failed **served** in 1 of 34 runs on shared cores, and in one run of the whole check. Another of the 34 had no mirror to judge. Sixteen runs at once on 32 cores had two failures before the first change and two after it, whose causes were not kept. Afterwards 23 runs passed, of which 18 were so starved that late answers were excused. Of the other five, one had a refusal when four quick edits overtook a relay, so a request may now begin anew 16 times, and not 3.
On those full links a file of 3 MiB still took up to 19 s to copy, against the 20 s that the audit allows. A request that waits in a relay when its follower is retired can end in a 502, which was not traced.
