# Heads as they come

## The problem

Both ends held each head until it was whole, and then sent what the parser had made of it. That changed or stalled other protocols, and whatever the parser refused passed with its link. The holder also repeated requests whose paths looked like a private page's.

## Heads

| Option | Verdict |
| --- | --- |
| The member says of each port whether it speaks HTTP | Not built. Every published port would need an upgrade step, a wrong answer would give links away, and the reader edits nicknames before it has heard the holder. It is still the only end of [the remainder](bugs/raw-stream-that-is-a-request-is-edited.md) |
| Hold every first line until it ends | Not built. A client of another protocol may wait for an answer first |
| **Edit line by line, beside the parser, and hold only bytes that an edit may yet change** | Built, as `message.Lines` |

Held bytes go after a second of silence, unless they are the visitor's own link, a host that the reader edits, or meant for a program that has answered in HTTP. A line that turns out to need an edit after that ends in a reset.

Fuzzing found two faults in the first version. A held carriage return was lost at the end of a stream. And the reader edited lines with no version, such as `PUT http://diary.wick`, which now only the holder does.

## Private pages

| Option | Verdict |
| --- | --- |
| Repeat the request, but for fewer paths | Not built. Some request would still arrive twice |
| Ask only as a stranger | Not enough: a page behind a password would pass |
| **Search the first 16 KiB of the visitor's own answer** | Built |

That had been [rejected](bugs/console-page-is-reset.md), since a visitor can have an answer packed, cut into ranges or sent behind another. So the holder unpacks gzip and deflate, offers no other coding at such a path, refuses a range of a generated page there, and lets such a request wait for the answers before it.
A query can change a page beyond recognition. In that case the holder also asks for the page itself, as a stranger, and a try that times out refuses nothing.

No speed was measured.
