# What an old disk learns from the mesh

## The problem

A first holder that came back from an old disk accepted an invitation that had been withdrawn, or used, since. An invitation gives the serving key, so that let a stranger serve the site.
Going through `state.json` showed the rest of the kind. Only links and claims left a mark in the mesh. An unpublished folder, a closed port, `--no-list`, `allow --undo`, a block that was given up and a removed friend all came back.
A follower that returned alone also served a folder that its first holder had taken down.

## Options

Only the last was built.

| Option | Verdict |
| --- | --- |
| A notice for invitations alone | Leaves six other ways back |
| One chain of notices for a router, which says only that its disk is old | It must then pause everything, so one closed port takes every site down |
| A notice derived from what was granted, with a count for each time that it is granted again | An old disk has lost the count, so what its member publishes anew is taken down at once |
| **A random notice for each grant** | Exact. It costs 333 bytes on every router for each withdrawal, as a revoked link does |

No command has code for it. `Dir.Update` compares the grants before and after each change, so a new command cannot forget to. Only `allow --undo` says so itself, since agreements have a file of their own.
A directory of 0.3.0 has no such keys, so they derive from the router's secret until it is first written. Two copies from before the upgrade thus agree.

## Whose notice shows what

- A port or block that goes takes its parts along with no notice. Otherwise `block forget` would stop the followers, which must carry on.
- A follower gives no notice for its copies. If it and the first holder gave one in the same second, their guards could pair them.
- A removed friend knows the router and the moment. A notice that went through the guards would show it, as one of eight heralds, which guard belongs to that member. So that notice goes straight to friends.
  Its beacon then names no heralds, which shows every member that somebody has removed a friend. It has no work either, so in a mesh above 40,000 blocks it may wait. None of this was measured.

## The follower that the old disk does not know

The notice of a used invitation would have left the real follower serving old files for good, with a valid key. So would a disk from before the invitation.
A second notice for the pair of invitation and key mends only the first case. Letting the follower register again would let a dishonest one add a second name, and outlast its retirement under that.
So whoever has the current serving key may ask, since it can serve the block anyway, and is never written down. The next claim shuts it off.

## What stays

What was added since the copy is lost, as the first holder takes nothing from followers. Settings go back with the disk, also a block's number of legs.
A removed friend has a tunnel again until an honest friend has brought the router up to date, since the mesh cannot be asked without one.
