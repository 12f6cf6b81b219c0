# receipt-times-a-followers-step

State: fixed. Rank 2. Harm: exposure.

A second router and any friend of the first router could find out together which router that is, even a friend who carries none of the site's traffic. No release had this.

**Found by.** An independent test of [sealed copies with receipts](../testing-saved-at-a-friend.md), by a model.

**How it showed.** In ten returns of a follower, in virtual time, the first holder called it in step 188 to 211 ms after one of its friends had got a page. Pages are 2 to 4 s apart, at random.

**Cause.** The first holder told the follower at once of [the receipt that it waits for](old-disk-thinks-follower-is-shut-out.md). A friend can also choose when to send one.

**Fix.** It tells 10 s after it began to wait, or after 20 s, 40 s and so on. Two pages leave within 10 s, so a friend who holds a receipt back changes nothing while another is up. The same ten returns then gave 0.08 to 2.1 s.

**Elsewhere.** [Commands ended at a receipt too](receipt-times-a-scripts-next-command.md). Early data waits for none.
A router's only friend can still delay the step, as it can delay all of the site's traffic.

**Cost.** After an absence with changes, "in step" came 11.1 s after the follower's start, in place of 1.7 to 5.0 s. It serves meanwhile. On a costly line the wait is up to 320 s.

**Test.** `sealing.TestAFollowerCannotTellWhenAFriendStoredTheMark` fails without the fix.
