# inbox-form-checks-nothing

State: fixed. Rank 2. Harm: exposure.

In `wick browse`, an inbox's form sent a file that named its author without a warning, and a second router could read what came by it.

**Found by.** A review of the journal and the history, by a model, which found it in [the manual](../../docs/inbox.md) but on no list of bugs.

**Cause.** The check and the sealing are in `wick send`, and a browser's upload passed neither.

**Fix.** The browser's gate knows an inbox's form, also that of an earlier release, and shows a form of the home page's in its place. The file comes only as far as this machine, and then goes as `wick send` sends one.

| Weighed, and not built | What is wrong with it |
| --- | --- |
| Check at the inbox | The file has left by then. The inbox would parse strangers' files, and its answers would let a sender try out its owner's name |
| Check the upload in the sender's proxy | A site's script could post guesses, and learn the member's name from which of them arrive |
| Seal by a script in the form | A page without TLS has no cryptography, and the second router serves the script |

**What is left.** [The form in another browser](inbox-form-in-another-browser.md).

**Cost.** The file is first written into the router's directory, and the visitor sees the home page in place of the inbox's.

**Tried and failed.** The commits have no other attempt.

**Test.** `e2e.TestAnInboxsFormInWicksBrowserChecksAndSealsTheFile`, in Chromium and Firefox, and `homepage.TestAFileComesOnlyAfterThePagesToken`.
