# An independent test of gates, handshakes, inquiries, admission and catching up

A model that had built none of them read [inner gates](inner-gates.md), [ML-KEM and legs' tickets](tunnel-handshake.md), [inquiries](controls.md), [admission](admission.md) and [catching up](growth.md), and tried its suspicions in virtual time.

| Find | State |
| --- | --- |
| [Three floods that moved a guard](bugs/reader-floods-past-the-guards-window.md) | Fixed |
| [Another holder's gate moved a guard, or shut a reader out](bugs/other-holders-gate-moves-a-guard.md) | Fixed |
| [Neighbours that returned together missed rekeys](bugs/returning-neighbours-end-catching-up.md) | Fixed |
| [Old key lists show which link is used](bugs/old-key-lists-show-which-link.md) | Open |
| [An old disk opens the inner gate](bugs/old-disk-opens-the-inner-gate.md) | Open |

The builders' crowds were made of honest readers, which wait for their answers. Each flood that worked broke that habit.

## What held when tried

- **Inquiries.** An owner was told all the time that pages had stalled, under three times its line's load, with answers of 3 KiB to 1 MB on 256 kbit/s and 1 Mbit/s. Readers stayed, or left at the reply. The guard moved in none of 32 runs of 80 s.
- **Slow readers.** One opened 40 answers of 50 KiB to 5 MB, and read nothing, paused or had a slow line. In nine runs another's pages took at most 0.40 s at the median, and 1.12 s at worst.
- **Parsers.** Eight had no fuzz target: a friend's whole payloads, its messages about sealed copies, a door's words and reports, shortcuts, editions' tokens and files, the inbox's form and a spool's list. Each now has one, and a minute on a busy machine found nothing. For four of them that was under 4,000 inputs.

## What held when read

Every tunnel session needs an ML-KEM secret, since Noise refuses an empty one, and friends whose secrets differ make a new one. A replayed part of a handshake counts only while it is missing.
A leg's ticket works once, and a late hello displaces no newer leg. A claim that only a returning router has is walked for once that has caught up, even if naming it failed.

## Lesser finds

These were argued from the code, and neither shown nor fixed.

- Whoever can overwhelm all of a block's heralds, or a guard's processor, fails the owner's test and so moves its guard. A site can do the same to a reader's entry, which it knows. A door takes 4,000 hellos a second.
- A change of links puts 4 KiB for each herald on the owner's leg. A revoked reader sees the list change, and a first hop that works with that reader can match the two.
- A block with over 765 links silently loses its inner gate.
- A forged branch adds to a leg's backlog, so a hostile friend can keep itself from being shunned. So can passing one control.
- Beyond 40,000 blocks, a sleeper's new blocks are rationed if half its friends slept too. After the first 2,048 it may then be caught up without some notices.
- A router on a leg can hold back the guest's first record for a minute, and then use it once to displace that guest's next leg.
