# Joining with one message

## The problem

Tried as a new member would, joining took a compiler, seven commands and three messages, since each side needed the other's card.
An invitation has to let an unknown key in, although a router answers no stranger.

## How the newcomer's key arrives

Only the last was built.

| Option | Verdict |
| --- | --- |
| A second Noise pattern, in which the responder learns the initiator's key | A second handshake to keep and attack, for 32 bytes |
| The invitation is a temporary friend's private key, replaced over the first tunnel | The newcomer needs a second key of its own in the handshake, and routes, records, sealed copies and friends in common must each learn to pass that tunnel over |
| The newcomer keeps that key for good | Whoever reads the mail later is the newcomer |
| **One unanswered hello under the invitation's secret, with the key in it** | No answer is needed: the ordinary tunnel coming up is the answer. A replay brings the same key |

The invitation takes a friend's place in the tunnels, so it is dialled by the spare port and TCP too, with no code of its own for that.
The inviter's step is one change of its state, and so is the newcomer's, who repeats the hello until the tunnel is up. So no kill can fall between two halves.

On a ring of six real routers on loopback, five newcomers had their first page 4.5, 3.4, 3.1, 4.3 and 5.2 s after `wick join` began. One with no UDP joined in 11.9 s.
In 60 more joins the command and one or both routers were killed within the first 0.4 s. Each ended with the friend up and no invitation left, the slowest after 9.3 s.

## Old disks

An invitation is a [grant](old-disks.md), so its end gives a notice. That was not enough. With each of these rules taken out, a test lets a second person in:

- One that was on the disk at the start is passed over until the router has caught up. So it waits while all other friends are off, and `wick status` says so.
- A router with no friends has nobody to ask, so such an invitation [waits for its member](bugs/snapshot-revives-a-first-invitation.md).

## Unconfirmed friends

`first_hop_friends` would not do: it binds only guards, and not entries. Ignoring the friend's routes would cut their own door off, which a small mesh needs.
So no leg starts at such a friend, and their routes have a handicap, so that they cannot make the others infeasible.
Legs alone were not enough either: with no other friend up, the router fell back on its own door, and sent the unconfirmed one 14 kB in a minute. It now does without.
The first version also forgot blocks with fewer legs, which sent it 12 kB. They have two while any friend is unconfirmed.

Two cases remain. A mesh's first member serves its sites at its own door until it has confirmed somebody, or the first invitation could lead to no page.
And a router falls back on its own door while a confirmed friend is up, if no other door is free, which is in a mesh of a handful.

Four check words would be 44 bits, and somebody in the middle who knows both keys may choose one on each side, which halves that. Hence eight.
