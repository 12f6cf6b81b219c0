// Package workload reads the files that say what happens to a mesh: its routers, links and blocks,
// the fetches made across it and the faults it suffers.
//
// # The file
//
// A workload is one JSON object of at most 256 MiB, compressed if its name ends in .gz. An unknown field is an error, and
// so is a missing one that is not said to be optional. Only zipf and document_zipf may have a fraction. Routers, links and
// blocks are numbered from 0 by their place in their list, and a list of routers ascends. Besides events and loads, it has
// these fields:
//
//   - format, name: 1, and a label.
//   - duration_ms: when the run ends. At time 0 every router is up, and every held block is reachable.
//   - routers: for each router, the number of its member.
//   - observers: routers that follow the protocol, and share all that they see.
//   - links: [a, b, a_to_b, b_to_a], where a < b. The graph is connected, and a router has 3 to 8 links.
//   - blocks: [number of services, [holders]]. The holders belong to one member, and share a claim. With none, the block
//     awaits a claim event.
//   - notices: optional: how many more records every router has at time 0. Nobody serves them.
//   - spikes: optional: percent, every_ms, shortest_ms and longest_ms; see Spikes.
//   - hours: optional: [router, wakes_ms, awake_ms] for each router that has been on only for a part of every day, in
//     ascending order. It woke wakes_ms after the time of day of time 0. Disks start with the memory that a week of that
//     leaves. What such a router does during the run is up to the events.
//   - shared_uplinks: optional: if true, all that a router sends first passes one more such queue as a link has, at the
//     rate of the router's fastest link.
//   - unknown_uplinks: optional: if true, routers are not told that rate, as they are not by default outside the lab.
//   - advised: optional: if true, the owner of each block that a load asks for 2 Mbit/s or more does what wick status advises.
//
// A link's direction is [delay_us, jitter_us, loss_ppm, rate_kbit]. It takes IP packets of up to 1,500 bytes, and drops any
// that would queue for over 100 ms. Jitter is a uniform extra delay, and packets never overtake.
//
// # Events
//
// An event has at_ms, do and the fields in brackets below.
// Events are sorted by time, and come before any fetch of the same millisecond.
//
//   - kill (router): it loses power.
//   - restart (router, disk): it starts with its disk kept, old (as at time 0) or empty (identity, friends and block keys
//     only). The optional stale_percent puts earlier beacons on a kept or old disk, for that share of the notices and of
//     other routers' blocks.
//   - pause, resume (router): it stops running, or goes on.
//   - cut, restore (link): the link stops or starts. With from, a cut stops only that router's packets.
//   - partition, heal (side, for the first): the listed routers are cut off from the others, or joined again. Partitions do
//     not overlap.
//   - flap (router, down_ms, up_ms, count): all its links fail and recover that many times.
//   - stutter (router, down_ms, up_ms): its process stops and runs by turns, for those times.
//   - narrow (router, rate_kbit): each of its links carries at most that in each direction, and so does a shared uplink.
//   - recover (router): it ends either ailment. Until then the router has no other event, and scoring counts it as dead.
//   - claim (block, router): it makes the block's first claim.
//   - rival (block, router): another of the owner's routers makes a competing claim.
//   - forge (block, router): it tries to serve the block without its key.
//
// # Loads
//
// A load is a stream of fetches. Its fields are name, start_ms, end_ms, per_s, blocks ([first, count]), zipf, sizes
// ([[bytes, weight], …]), deadline_ms and seed. Its fetches are drawn from a SplitMix64 generator whose state starts as
// seed. Division rounds down.
//
//	draw(n)   = (n × next output) >> 64, computed in 128 bits
//	choose(w) = the least k with w[0] + … + w[k] > draw(sum of w)
//	weight[k] = round(2^40 / (k + 1)^zipf)
//
//	for i in 0 … (end_ms + tail_ms − start_ms) × per_s / 1000 − 1:
//	    at_ms   = start_ms + (1000 × i + draw(1000)) / per_s
//	    client  = draw(routers)
//	    block   = first + choose(weight)
//	    service = draw(services of that block)
//	    bytes   = the size at choose(weights of sizes)
//
// With the optional tail_ms, the load goes on for that long after end_ms. Those fetches are made, but not scored.
// Nor are those within the optional lead_ms after start_ms.
//
// # Documents and later pages
//
// These fields of a load are optional. Without them, each fetch has a body of its own, which does not compress. Their draws
// come from a second generator, whose state starts as seed with every bit inverted, so they change none of those above.
//
//   - documents, document_zipf: each service has this many documents of each size, weighted as blocks are. A document has
//     one path, and the same bytes for every reader and at every holder. No two share their bytes.
//   - unique_percent: this share of fetches still gets a body of its own.
//   - text_percent: this share of bodies is prose, served as text, which gzip shrinks to between a third and a half. Real
//     readers accept it compressed, but the lab's services do not compress it.
//   - ramp_ms: the rate rises evenly from 0 over this time, because fetches are left out.
//   - later_percent, later_after_ms: after each fetch, its reader goes on to a later page with this chance, which is at
//     most 99. That is a fetch of the load's smallest size from the same service, on a new connection. It begins from half
//     to one and a half times later_after_ms after the last one began, unless the load has ended.
//
// Later pages are scored like other fetches, but are reported apart from the load's first ones, as NAME/later.
package workload
