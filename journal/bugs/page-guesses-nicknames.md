# page-guesses-nicknames

State: fixed. Rank 1. Harm: exposure.

Any page could test whether its reader had a given nickname, and learn which site it stood for.

**Found by.** An independent test of privacy, by a model.

**Cause.** The proxy replaced nicknames in `Destination`, `Ping-To` and `Ping-From`, which a script can set. A right guess came back changed, and a wrong one did not.

**Fix.** Only the nickname by which the visit itself was made is replaced. A field with any other name of the mesh that is not a link is removed, whether or not it is a nickname.

**Elsewhere.** The filter on streams uses the same function.

**Cost.** A WebDAV destination at another site must be given by its link.

**Test.** `discreet.TestARightGuessAtANicknameFaresAsAWrongOne`, which fails on the code before the fix. The finder's script passed with and without its trigger, in two runs of each.
