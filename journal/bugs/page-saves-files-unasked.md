# page-saves-files-unasked

State: fixed. Rank 2. Harm: exposure.

A page could leave a file of its choice in the reader's download folder, without a question or before it was answered.

**Found by.** An independent test of the browser, by a model.

**How it showed.** Firefox saved a WebP picture unasked. Both browsers wrote any download to the disk while their question was open.

**Cause.** Browsers start a download at once in the real folder, and Firefox asks nothing for types that it shows itself.

**Fix.** Both start downloads in the profile in memory, and Firefox shows no downloaded type by itself. The question still offers the member's download folder.

**Cost.** What arrives while the question is open takes memory. A member who turns Chromium's question off saves into memory until the next start, and loses those files. Ctrl-C while Chromium's question is open was not tried again.

**Test.** `browser.TestADownloadStaysInMemoryUntilTheReaderAgrees` also answers the question, and finds the file on the disk. Its four cases fail without the fix. The script that first showed it passes on real routers, with and without its control, in one run each.
