# closed-inbox-is-published

State: fixed. Rank 1. Harm: exposure.

Closing an inbox advised `wick publish` for the same link again, which served every received file to every sender.

**Found by.** An independent test of the writer's features, by a model.

**How it showed.** After `inbox`, `send`, `unpublish` and the advised command, the sender's link gave the file.

**Cause.** Only the commands kept sites and inboxes apart, and only while the state listed the inbox. The advice was that for a site.

**Fix.** A published folder leaves out every directory that has `.wick-inbox`, as it does a router's. That also covers an inbox that is moved into a site. It costs one more `lstat` for each level of a path. The advice names `wick inbox`.

**Test.** `e2e.TestAClosedInboxIsNeverServed` fails without the fix.
