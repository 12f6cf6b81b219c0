# The baseline

The first commit that does the main job with default settings is

    5b4c9a6f2a108ee65a804d2119d9f6bdfde73e90

Later versions are measured against it. At that commit `wick demo` starts twelve processes, hosts a page behind two legs,
fetches it, kills a router on the path and fetches it again.

It carries each connection as TCP from gVisor's netstack, with an MTU of 32 KiB, inside a session of its own. The SYN travels
with the session's hello, so a 50 KiB fetch takes two round trips: one for TCP's handshake, one for request and answer.
[direct-streams.md](direct-streams.md) tells what replaced that.

Tunnels, routing, flows and hiding were already in the form that the design and the first models suggested, so the
baseline is no straw man: it has hop-by-hop recovery, fair queues, four heralds and raced attempts.
