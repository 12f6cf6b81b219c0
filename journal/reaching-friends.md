# Reaching a friend from any network

**Partly gone:** a note no longer spreads [from its writer](walking-notes.md).

**Problem.** A tunnel was UDP from one port to the addresses on a card. It stayed down for good where UDP was blocked, or where a
gateway kept a dead entry for that port, since each retry kept the entry alive. Members behind gateways had to look their address up.

## One tunnel, several carriers

The tunnel's datagrams go unchanged from a spare port or inside TCP, so sequences, keys and failure detection stay one mechanism, and
a download outlives each switch. Recovering losses twice over costs little on a short line: with 50 Mbit/s and no added delay, a download ran
at 47 Mbit/s on UDP and 46 on TCP (BBR), with or without 1% loss (f7c097c). A long lossy line was not measured.

| Option for the dead entry | Verdict |
| --- | --- |
| Fall silent until it ends | Not built. It takes over 2 minutes, and a friend who needs our dialling is shut out meanwhile |
| Move the main port | Not built. It breaks every card and forwarded port |
| A spare port for that friend | Chosen. A page is back after 4 s |

TLS would pass more filters than random bytes do, but it starts with fixed bytes and answers strangers.

Each rule below was taken out by itself, in the tunnel's simulated network.

| Rule | Without it |
| --- | --- |
| For a second after a switch, packets on the old carrier move nothing | The ends follow each other back and forth: 11 of 64 runs fail |
| After a failure on UDP, its responses are ignored while TCP works | Under a filter that passes only hellos, none of 16 tunnels comes up |
| The wait before going back doubles | Under that filter, 5 of 16 are down for more than 12 s in 10 minutes, some for 588 s |
| Probes from a spare port grow ever rarer | They keep the dead entry alive, and none of 8 goes back |
| A note names the spare port | Two friends behind gateways, one entry dead, stay apart in 8 of 8 |

## Telling a friend of a move

| Option | Verdict |
| --- | --- |
| A claim for each friendship, or a message to the friend's door | Not built. It stores state everywhere, or ties a door to a member |
| Spread a sealed note to all routers nearby whenever a friend is down | Not built. Strangers would see a router start and stop, with its distance, and could match that with a site's hours |
| Show notes to all friends, and let one who sees both sides' pass them across (5dbee8d) | I thought that this told nobody anything. But a router's notes tell its friends when some *other* friend is off: the test saw 88 at a stranger |
| Send notes only to proven friends in common, found by rolls that never change | Chosen. What a friend receives is the same, byte for byte, whether or not another friend restarts |

Of 1,000 links drawn from the 9,000-router workload, this many have another path:

| Links in that path, at most | 2 | 3 | 4 | 5 | 6 |
| --- | --- | --- | --- | --- | --- |
| Share | 58% | 68% | 77% | 84% | 88% |
| Routers that a spread note reaches | 18 | 53 | 147 | 391 | 976 |

Friends in common cover 58%. So three notes are also spread over five links, but only after a real move or a new friendship, and only if
nothing else has worked for 6 s. That is a rare leak of timing and distance, which we accept. A restart spreads nothing, so a member
who moves while the router is stopped needs a friend in common, or one reachable side.

A friend can lie about where it sees us, and so draw our other friends to a machine that it watches. No test can expose that, as the
liar can pass packets on just as a gateway does. So it takes a majority of friends, and the gateway overrules them.

## Asking the gateway

`jackpal/go-nat-pmp` and `huin/goupnp` add 0.5 MB to the program together with the rest of this work. A gateway that knows only PCP is not asked.
`wick card` asks too, as two new members have no friend to learn from. Only a private gateway on the router's own way out is asked, since
under a VPN its address is just what the member hides.

## Cost when idle

Twenty routers with six friends each, for a minute: 0.271% of a core and 4,911 KiB each before, 0.266% and 4,886 KiB after. Rolls made with
HMAC had first cost 500 KiB in garbage. Reports add about 7 bytes a second to each direction of a link, and no packets where they stand in for a heartbeat.
