# Requests wait for the handshake

**Gone.** [Day keys](one-round-trip.md) replaced it.

## Problem

A request in the hello saves a round trip, and has two flaws. A recording [can reach a service again](bugs/old-disk-and-clock-repeat-a-get.md) after an old disk and a clock that was set back.
And a guard that records a site's hellos [can read them all](bugs/seizure-reads-link-and-path.md) once the serving key is seized, which gives it a log of who read what.

## Options

| Option | Verdict |
| --- | --- |
| Friends tell a starting router the time | They would learn how wrong its clock is, and a visitor can measure that too. Not built |
| Friends keep a sealed copy of the floor | It needs a new message at a steady pace, and fails when they restart or run 0.3.1. Not built |
| The first live reader's stamp sets the floor | Whoever has a link can send an old stamp. Not built |
| A key for each run, which readers learn in a first handshake | A first visit takes two round trips all the same, and a site could mark each reader with a key of its own. Not built |
| Hold back only paths that look like tokens | This was in use. It missed secrets made of words, and still showed which page was read |
| **Only the router acts on a hello alone, and no path travels in one** | Built |

## Cost

The simulator played `generate --routers 300 --seed 23 --duration 60s --deadline 60s` with `--ideal --sizes 51200 --warmup 25s`, once as it is, and once changed so that each request follows the reply.

| The request travels | Median | Slowest 1% | Failed | Bytes on links for each page |
| --- | --- | --- | --- | --- |
| With the hello | 576 ms | 784 ms | 0 of 1,471 | 646,238 |
| After the reply | 1,050 ms | 1,438 ms | 0 of 1,471 | 644,244 |

Only a connection's first request pays that. Requests with a cookie or a query paid it already. TLS and SSH take one round trip more to start.
A folder's front page is as quick as before, and so are the questions that holders ask each other. They [later came to wait too](bugs/old-disk-and-clock-repeat-a-get.md), since a recorded question could mislead a holder.

A closed port would have been known one round trip later too, after five. So a reader that is refused now asks the next three picks at once, and knows it after three.
