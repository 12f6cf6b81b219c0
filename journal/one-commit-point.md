# One point at which a command commits

A command that signs a claim changes two files: the keyring and the state. Release 0.3.1 wrote the keyring first, whatever had changed in it. That was right for a new
seed, which must never be missing once a claim depends on it. It was wrong for a count of renewals and for an erasure, and three bugs came of it:
[failed-new-links-strike-later](bugs/failed-new-links-strike-later.md), [keys-remove-erases-and-denies-it](bugs/keys-remove-erases-and-denies-it.md) and
[block-forget-wipes-key-first](bugs/block-forget-wipes-key-first.md).

## The options

| Option | Why it was or was not taken |
| --- | --- |
| One file for both | It commits at one point by itself. But the keys must be wiped from the disk apart from the state, and it changes two released formats. |
| A log of intentions, replayed by the next command | A later command would finish a failed one, which is the very surprise that was reported. |
| The state first, always | A kill between the writes leaves a claim whose seed was never stored. |
| Secrets first, then the state, then all else | Taken. No format changes. |

Only the last was built.

## The order

1. The keyring gains the new seeds, and any key that no seed brings back. It loses nothing, and no count moves.
2. The state is replaced. This is the commit. If it fails, the keyring is put back; a secret that stays behind loses nothing.
3. The keyring gets its names, counts and erasures. A count that lags is recovered from the links that the state lists as ended.

A key that a seed brings back is left out of the first step on purpose. With it, `wick rekey --all` would later claim a block whose command had failed.

A state that has not changed is not written, so that taking the keys off needs no room for a second copy of it.
