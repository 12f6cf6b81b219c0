# Bytes within a meeting

## The problem

A follower learns of a change before it has the bytes, and meanwhile relays them for its readers. It did so on a new connection, which heralds give to any holder.
The audit's plan `followers` had up to 3 refusals in 2,000 readings, all around the first holder's failure or return. They had four causes:

| Cause | Now |
| --- | --- |
| Every pick led back to the follower itself, for up to 33 s | It asks within the meeting that brought the news |
| The dial hung for 15 to 25 s on a first holder that was dead or paused | A further holder is asked each second, and the first answer counts |
| The follower that had the file had not been met yet | For 25 s after the first holder's last message, a request waits for further meetings |
| A signpost put the follower behind in mid-request | It ends the stream as a holder that stops does, and the reader's router asks another |

## Options

Only the last was built.

| Option | Against |
| --- | --- |
| Send every refused reader on | A file in doubt would end in a reset after a tour of all holders, and not in a 503. The reader's picks can also miss a holder that has just returned, as the follower's did |
| Adopt an edition only with its bytes | A film would hold back every deletion |
| All bytes within the meeting, by a library that shares a connection | A wide window puts a revocation behind megabytes on a thin line, and a narrow one makes first copies slow |
| **Asks of up to 128 KiB within the meeting, and connections of their own for bulk** | Two ways for bytes. The second is a few lines, since an ask is the same request to the same handler |

## What it costs

All that one holder relays from another shares 512 KiB a round trip, or about 8 Mbit/s at half a second. That bound keeps the meeting's news within 4 s on a line of 1 Mbit/s.
A relayed file that is replaced in mid-download now breaks off, where an open connection could finish it.

One refusal remains by design: a first holder that tells of a change made in its absence, and fails again before any follower has the bytes, leaves that file at 503.

## Measured

One run of the plan on three cores, where routers were starved, had no 503 in 1,983 readings. One reading got a 504 from its own router after 2.3 s, while dozens by a revoked link waited there for the same block.

## An analysis that has gone

`traffic-relayed` looked for a new flow that carried the observers' own sizes just after their fetches. A relay now opens no flow, and in the analysis's own test it named 18.5% of holders, against 19.4% without it.
So it was removed with that test; both are at commit f7d04735. This does not show that the leak is gone. The same sizes now cross the meeting's flow, and the observers' logs keep no flow's rhythm.
