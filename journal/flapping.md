# Flapping is ranked last, and never suppressed

**Partly gone:** its routes to blocks.

## The problem

A friend that offers a short route and then retracts it is worse than one that only drops traffic. Each offer lowers our feasible distance, which
makes the honest friends infeasible, so each retraction forces a repair on everybody behind us.

## Options

These were weighed, and only the last was built.

| Option | Why not |
| --- | --- |
| Suppress a flapping route for a while, as BGP did | When an originator flaps, every router sees every friend flap. The block would stay dark long after, against the promise of 30 s |
| Add a penalty to its metric | In that same case the penalty is added at every hop, and long paths run off the end of the token chain |
| Penalise the whole link | An owner who flaps one block would degrade every link in the mesh |
| Prefer steady friends, and use an unsteady one when there is no other | Chosen |

After three losses the router repairs onto a steady friend, and its feasible distance then stays high enough for that friend. In
`TestAFlappingRouteStopsAttractingTraffic`, 500 further flaps cause no update anywhere. The same count, kept per link, covers tunnels that flap.

## A wrong first version

At first all token checks of one friend shared one allowance. Two hostile routers behind an honest friend could use it up, and that would have
held back the new beacons of every block. Now only far tokens and unsteady routes spend it.

An attacker can still flap blocks of its own, to which there is no steady route. The allowance holds that to about 2,000 route changes a second
for each of its tunnels, and the whole mesh carries them.

Links were at first forgiven by half every 30 s, flapping or not, so one that failed every 15 s kept drawing its routes back. See [the overload](overload.md).
