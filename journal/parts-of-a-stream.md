# A stream is a pipe and one of two halves

## The problem

`session.Stream` was the reader's end and the holder's at once. It had 164 methods in 31 files, and many of them began by asking which end they were at. Its `dialer` was a
bag of fields that all of those methods wrote. When a hello was due came from one `switch` of nine cases with no names, and `core/reader` then chose that hello's way again from a
second table. Probes, heirs, searches and the asking for keys were optional fields, tested for wherever they mattered. Every planned gain in speed changes this code, so it was
split first, with no change in behaviour.

## The parts

| Type | Owns | Methods | Files |
| --- | --- | --- | --- |
| `Stream` | Nothing but the parts; it is what a program holds | 21 | 4 |
| `pipe` | Offsets, acknowledgements, windows and attachments, at either end | 78 | 12 |
| `dialer` | The reader's half: it sends hellos and reads replies | 39 | 11 |
| `attempt`, with `picks` | When the next hello goes, and to which holder | 44 and 14 | 5 and 1 |
| `opening` | What a handshake may carry, and under which key | 11 | 1 |
| `visitor` | The holder's half, and its standing in the pool | 60 | 13 |

- A half drives its pipe and reads its fields. The pipe knows a half only by an interface of 11 methods, and never asks which end it is at.
- A one-off check with `go/types` found that only a type's own methods assign to the fields of `pipe`, `attempt`, `picks` and `opening`. A visitor's standing is also written by the pool and its pacers, which now hold visitors and not streams.
- An attempt is in one of eight states, which follow from its pipe and are never stored. `retries.go` has a row for each, with its delay, and a row for each count of failures, with its plan.
- A probe, an heir, a search and a search for keys are *errands*, each of which overrides a few methods of the ordinary one.

To back off from a sleeping site is now a state and its row. A new key or a new kind of early data is a change to `opening`, and to `box.go` at the holder.

## What it cost

| Without tests | 0.6.0 | After |
| --- | --- | --- |
| `core/session` | 5,121 lines in 38 files | 5,962 in 46 |
| `core/reader` | 335 lines | 301 |

We had guessed that about 600 lines would go, and 800 came. Almost nothing had been written twice. What was one assignment into a shared struct is now a named method with
a comment, and each half has its own loop for receiving and its own `run`.

Only a peer that breaks the protocol can notice the change: a record that only its own end may send now resets the stream. Two kinds of those had been ignored.

## Options that were not built

- **Halves that embed the stream.** That needs the fewest edits, but every field stays open to every method, so only files would have moved.
- **One table for state and count together.** The delay depends on the state and the plan on the count, so it would have 56 rows that repeat 15.
- **States for "no way", "telling the pass" and "failed".** The first is a floor under any state's delay, the second has the row of `asking`, and a failed stream never asks.
- **An attempt with no pointer to its pipe.** Each event would have to bring a copy of a dozen facts. The window also has to rank other streams by when they last heard.

## How we know that nothing changed

Each commit was compared with its own parent.

- **Seven simulations** had blackouts, spikes, sleepers, shelves, early data, later pages, a crowd, and kills, cuts and pauses. They run 73% of the package's statements. Six gave the same journals, reports and observers' logs, byte for byte. The move of the plans was compared on four of those, with the same result.
- **The seventh, `crowd-300`, differed, and we first looked for our own mistake.** There was none to find: that run [has two results](bugs/one-seed-gives-two-results.md). Before the split and after it, five of six runs gave one journal, and the sixth the same other one.
- **The package's 204 tests** ran with a checksum over every record's plain text and every alarm that was set, 2.7 million in all. The sums were the same in 202. The other two range over a map, so their sums differ from run to run, and their counts were the same.

## Connections lie below the ways in

`web/` and `router/engine` imported `access/` for a connection's type, its errors and the relay, while `access/` imports `web/`. Those now lie in `internal/stream`, and a rule in
`internal/imports_test.go` keeps them there. The relay stayed a package of its own beneath it, since `stream` is also the name of many variables that are passed to it.
