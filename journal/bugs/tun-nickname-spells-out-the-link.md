# tun-nickname-spells-out-the-link

State: fixed. Rank 3. Harm: exposure.

Through `wick tun`, another user's request to a public site could have the member's nickname replaced by a secret link, which the site might echo. No release had this.

**Found by.** An independent test of this release's fixes, by a model.

**Cause.** [Such a user's visit](tun-lends-link-to-bound-socket.md) went to the bare name, but the filter of its headers still knew the link.

**Fix.** The filter gets only bare names too.

**Cost.** None.

**Test.** `tun.TestANicknameSpellsOutNoSecretForAnotherUser`, which fails with the fix taken out. The tester's script passed once, and once with its control.
