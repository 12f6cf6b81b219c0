# Catching up without being flooded

**Gone.** [The directory](directory.md) replaced it.

## The problem

A record is 329 bytes, so a table is 8.6 MB. Sent by each of five friends, it would take a new router on a 10 Mbit/s line 40 s, against a target
of 10 s for its first fetch. But asking for each record costs a round trip, which would triple the time of every beacon's flood. And whatever
limits a flood of new blocks must not lose an honest one, since nothing is ever sent twice.

## The design

Friends send names, and the receiver pulls each record once. Only a trickle of news is pushed whole. A name that cannot be used yet waits
in memory and counts against its sender's window. That one mechanism is the flow control of a catch-up, the bound on memory, and the rate limit
against floods: the excess stays at the sender as one bit per block.

We weighed two others by arithmetic only. Dropping early names and asking again adds 7 MB for a new router. Placeholders in the
table let unverified input take slots.

## What measuring changed

`BenchmarkCatchUp`, with five friends on 10 Mbit/s:

| Change | Before | After |
| --- | --- | --- |
| Each friend starts its listing at a random ID: all routes after a restart | 6.3 s | 2.5 s |
| The same, for a new router | 13.9 s | 11.3 s |
| Pulls for doors are answered first: all doors | 0.84 s | 0.65 s |

We had expected random IDs to give each friend another order. They are random only among the free slots of the moment, so all friends
listed in nearly the order in which the blocks had appeared.

With 60 real routers on 8 saturated cores, records were pulled twice, because waiting for the signature check took longer than the 2 s given to
a friend. A friend now gets more time while its records keep coming.

## What we left

A name with its route takes 57 bytes, so a friend's listing is 1.5 MB where we had aimed at 1 MB. Leaving out the 9-byte version would save a
sixth, but names could then not be ordered without their records. With random starting points the size matters little: the first routes from
any friend are enough to work with.

IDs are the sender's table slots, so a repair message is 3 to 5 bytes and not 16 or more with an address, for 4 bytes of memory per block and friend.

## A friend of another release

With the next wire version, the audit's plan `upgrade-first` failed **answered** in 3 runs of 3, with pages of 31 to 35 s. Routers that had upgraded took their other friends for silent, and waited 20 s for them, since most of the mesh was out of reach. Each also waited for friends that were catching up in turn, so all answered 23 s after the last had started.
Those friends were not silent: their hellos said that they could not talk. Such a friend is now not waited for. The price is that of any split. If it knows of a rekey, and upgrades within those 20 s, the router no longer hears that first.
With that, three runs of three passed, and the slowest 1% of pages fell from 21 to 24 s to 2.5 to 3.1 s.
