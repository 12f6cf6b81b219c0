# Why the audit missed what members found

The audit passed 0.1.2, in which members then found four faults. Each miss had a cause in the plan, and most also one in a check.

| Fault in 0.1.2 | The plan never | The checks |
| --- | --- | --- |
| A returning reader sent requests to a seized holder | Kept a stale island alive, or had links slower than 30 ms | **current** excused whatever a router had not yet been seen to know |
| A rekey made before catching up lost | Rekeyed from a backup that was out of date | **standing** took the rekey for an honest loser |
| Slow, steady downloads were reset | Had a client that read slowly | Would have seen it |
| A reader hung when the second holder's bytes differed | Kept a holder away for over 10 s, or gave two holders different bodies | Put no limit on a silence in mid-answer |

More seeds could not have helped, since no seed draws these cases. Adding them to the random plan was the other option. But the first
router to return informs its whole island, so each way of returning needs an island of its own, and the other faults would spoil them.
So they are staged, as small fixed plans that use the same clients, record and checks. Each stages the like cases too: being off,
asleep or unplugged, as reader or as old holder, at 150 ms to 1.2 s from the informed friend.

| Plan | Breaches in 0.1.2 | In a build of 0.2 spoilt on purpose |
| --- | --- | --- |
| `return` | **informed** 178 of 651 | Waits for no absent friend: **informed** 149 |
| `seizure` | **rekey** 4 of 4 heirs | |
| `steady` | **survives** 13 | |
| `holders` | **takeover** 15 | Compares no bytes: **intact** 9 |
| `short` | | Admits any pass: **invited** 9, **revoked** 9 |
| `upgrade` | | Drops the nicknames of an old `state.json`: **upgraded** 12 |

Two first attempts were too weak. **takeover** passed 0.1.2 while it wanted the holder to be away for the whole silence, because
the silence ends just after the holder returns. `steady` found only 4 resets while its readers took 48 s to arrive; they now take 24.

## What it found in 0.2

- A router whose timers were 4 ms late took any answer that needed a second for its own overload, and refused 3 of a burst of 120 tiny requests.
- The death of a mere relay reset 3 GETs in one run. A second holder had answered with other bytes, and the reader then gave its own
  holder only 4 s of silence, which is less than a repair can take.
- A holder that rekeyed while its reply was being lost served the same GET again. A stray case in 0.1.2 showed it, and `seizure` now stages it.
- A reader whose stand-in was dismissed, and who later needed another, had the second holder serve the GET twice.
- A returning reader waited 3 s for a friend at 1.2 s with 5% loss, whose tunnel took 3.3 s. It sent 110 requests to the seized holder. The run before had passed.
  So did the one after the fix, but its tunnel took only 2.4 s, so it does not show that the fix works.

Three uploads in the run with the resets took 32 to 37 s. The whole mesh was slow just then, on a machine with four times as much work as cores,
but the record could not prove the cause. It now holds the routers' waiting time for a processor. In the 12 s after a split heals, 99% of uploads
took up to 3.8 s when routers waited four times as long as they ran, and up to 50 s when they waited 11 to 14 times as long.
