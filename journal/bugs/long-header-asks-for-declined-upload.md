# long-header-asks-for-declined-upload

State: fixed. Rank 3. Harm: availability.

If a site declined an upload with a long header, curl was asked for the body all the same, and failed. No release had this fault.

**Found by.** An independent test of the fix for [accepted-upload-without-100-is-lost](accepted-upload-without-100-is-lost.md), by a model.

**How it showed.** A Node.js site said 200, with `Connection: close` behind 1 KiB of other fields. By the HTTP proxy curl sent 8 MB of 20 and exited 55, 15 times of 15.

**Cause.** The holder's filter decided once its buffer of 1 KiB was full, and took no close so far for none.

**Fix.** It reads up to 16 KiB of such a header before it decides.

**Tried and failed.** Nothing. Not to ask at a full buffer would have brought the lost upload back.

**Elsewhere.** The filter for nicknames shares the code. The exchange always had the whole header.

**Cost.** A connection with such an answer keeps a buffer of 16 KiB.

**Test.** `discreet.TestAClientIsAskedForAnUploadThatIsAcceptedUnasked` fails without the fix. The finder's script passed once with its trigger and once without. On the holder's side, `serve.TestAnAnswerBeforeAnExpectedBody` has these cases.
