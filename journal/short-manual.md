# A protocol description that can be read

**Problem.** The pages for programmers had 49,000 words, 28,000 of them on the protocol. They aimed to be enough for writing a second router, so they repeated nearly every constant and special case of the code, in about 150 terms of their own.
Most of the pages of figures described release 0.3, and several said that a page takes a second round trip, which was no longer so.

| Option | Verdict |
| --- | --- |
| Shorten each sentence, and keep every rule | Not tried. The old pages were already too dense to follow |
| Keep a full specification beside a short guide | Not tried. No second router exists, and every change would have to be written three times |
| **Explain each layer's purpose, messages and invariants, and name its package** | Chosen. The protocol takes about 6,300 words |

The price is that a second router can no longer be written from the manual alone. Layouts and constants on the wire now stand only beside the code that encodes them.
The last byte-for-byte description is in `docs/protocol` at commit 5678e743. Older entries that send the reader to the protocol for some detailed rule mean that text.

Stored formats stay in the manual, since members' files must outlive the code that wrote them. The pages of earlier figures are in [figures](figures/main-job.md), with their reports and [the leak studies](figures/leaks.md).
