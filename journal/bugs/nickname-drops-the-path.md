# nickname-drops-the-path

State: fixed. Rank 3. Harm: wrong answer.

`wick nickname add box LINK/box/` succeeded, and the nickname led to the front page.

**Found by.** A trial of what members type, by a model.

**How it showed.** The nickname opened another page than the link.

**Cause.** A nickname is a host name, and the rest of the pasted link was thrown away.

**Fix.** A path, a query or a port is refused, and the message names it.

**Tried and failed.** Nothing.

**Elsewhere.** `browse` and `mirror` keep a path. `forward` and `reach` take a whole port, so no page is lost there.

**Test.** `stopped.txtar` fails without the fix.
