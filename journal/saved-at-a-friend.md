# Saved means that a friend has it

## The problem

A command that added something succeeded at once, and its page of [the sealed copy](sealed-copies.md) left up to 20 s later. An old disk in between [lost it](bugs/old-disk-loses-what-no-friend-has.md).
To wait for that page had been tried, and took 12 to 17 s a command. The page cannot leave sooner because there is news: the friend would see a page out of turn just as a claim appears in the mesh.

So whatever a command must get across within its wait, an idle router must send all the time. The rate is at least the size of an addition over the wait.

## The options

Only the last was built. The figures of the others are worked out, and count pages alone.

| Option | GB a month | Verdict |
| --- | --- | --- |
| 1,024 bytes every 10 to 20 s, as before | 0.18 | A wait of 8 s on average, and 15 s in a script |
| 1,024 bytes every 2 to 4 s | 0.88 | Nearly all of each page repeats what the friend has. A reader takes 55 bytes, a friend 150 and a site with a folder about 300 |
| Pages inside heartbeats | The same | It saves headers only, since the friend reads what the tunnel carries |
| 384 bytes every 2 to 4 s, with larger items in pieces | 0.33 | The cheapest, but a lost piece spoils others, and friends' stored pages need a second reader |
| The old pages, and short ones between them in a second ring | 0.47 | Two rings, each with its own rule for what is displaced |
| **Three pages of 384 bytes and then one of 1,024, every 2 to 4 s** | 0.47 | One ring of twice as many pages holds as much as before, and stored pages stay as they are. An item of over 327 bytes waits up to four pages |

## What else it took

- **Receipts.** A page that has left is not saved. The friend now syncs each one and says so, or says that it could not, so a command beside a full disk ends at once.
- **A keeper apart from the sender.** A receipt that waited behind the router's work on its own state would show that work. For the same reason a page is made up to 200 ms before it is due.
- **A fast start.** Members add most just after they join or start, and whatever they added offline waits then. The friend knows of that moment anyway. So gaps start at 200 to 400 ms and grow by a hundredth each. A [slow line](bugs/fast-start-fills-a-slow-line.md) gets fewer.
- **A new friend's own entry.** That friend may be the first to get it, and an old disk would never ask there. So it counts only at another friend, if one is up.
- **All decisions, and not the command's own.** A repeated command changes nothing, and must not pass for saved because of that.

On a costly line a page leaves every five minutes in place of ten, which is the same number of bytes. No command waits for that.

## Secret links

Whoever has an old disk can read the copy, so other sites' links were in it only for a member with a phrase on paper. A friend can tell the member from a thief, though the friend's router cannot. None but the last of these was built.

| Option | Verdict |
| --- | --- |
| A second kind of page, which the friend's router gives back only on its member's command | A second ring, pace and fetch, and a state for the permission |
| Each friend's copy has boxes for that friend | An item would differ from friend to friend, and an old disk takes only the first that comes |
| One key for all links, whose secret is boxed for every friend and then forgotten | Any friend could help, but each new friend needs a new key, and so every link sent again |
| **A box for each of the two oldest confirmed friends** | The friend's secret is 16 words, so the paper's boxes and its command serve as they are. Two boxes still fit a short page |

## Measured

Meshes of four idle routers, all friends, ran side by side on loopback: three of release 0.6.0 and three with this change. The figures are what one router sent, with headers, by its own count.

| | 0.6.0 | Now |
| --- | --- | --- |
| From minute 5 to 10, B/s | 885, 871, 869 | 1,046, 1,052, 1,057 |
| The first five minutes, kB | 320, 312, 313 | 485, 476, 480 |

So an idle router sends 0.46 GB more a month, however many friends it has, and gets as much on average. The pages alone were to add 0.29 GB: headers, receipts and the tunnel's acknowledgements were left out of that guess.
With those, full pages at this pace would have added about 0.88 GB.
With `monthly_gb = 2`, one mesh of each sent 163 and 166 B/s.

Commands were timed before they came to [end half a gap later](bugs/receipt-times-a-scripts-next-command.md), in virtual time, with one friend 10 ms away. All but the first row come five minutes after the start.

| Command | Runs | Mean, s | Longest, s |
| --- | --- | --- | --- |
| `link add`, just after the start | 10 | 0.3 | 0.6 |
| `link add`, at random times | 40 | 1.8 | 3.6 |
| `set` | 20 | 1.6 | 3.9 |
| `publish` | 15 | 1.9 | 3.4 |
| `link add`, each right after the last | 20 | 3.1 | 3.9 |

They were also timed on the real routers above, but on a machine that was starved, so that 0.6.0's commands, which wait for nothing, took 0.06 to 1.6 s on average. Those with the wait took 1.9 to 5.0 s, and 6.5 s at most.

## What the pace broke

Two tests had counted on no page leaving between two steps, so that an old disk knew nothing of a second router. With the fast start it nearly always does.

The lab's hostile routers dropped every message about sealed copies, which had not mattered. A claim on one of them then never returned within a short run.
That showed a fault of the rule for a friend's own entry: beside one honest friend and one that answers no page, every command waited 30 s. Only friends who answer count for that rule now.
