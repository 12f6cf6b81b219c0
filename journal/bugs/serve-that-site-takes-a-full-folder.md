# serve-that-site-takes-a-full-folder

State: fixed. Rank 2. Harm: wrong answer.

"Serve that site" took a folder such as `Documents` for the copy, and moved the member's files aside.

**Found by.** An independent test of the home page in Chromium, by a model.

**Cause.** The form asks for a new folder, but the command takes any, so that a copy can be seeded.

**Fix.** The button refuses a folder that has files, unless it has held a copy.

**Cost.** None.

**Tried and failed.** Nothing.

**Test.** `homepage.TestNoSiteIsCopiedOverAMembersFiles`.
