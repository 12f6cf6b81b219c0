# chromium-blocks-downloads

State: fixed. Rank 3. Harm: availability.

After the reader had pressed Save, Chromium kept a PDF, a book or a zip file as `.crdownload`, and called the download insecure.

**Found by.** An independent test with other people's programs, by a model.

**Cause.** It does so for sites without TLS.

**Fix.** The profile allows insecure content for every `http` site. All of those are in the mesh, and a page with TLS keeps the rule.

**Test.** `browser.TestADownloadStaysInMemoryUntilTheReaderAgrees`, with an archive.
