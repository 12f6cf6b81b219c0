# firefox-download-leaves-the-link

State: fixed. Rank 2. Harm: exposure.

On a desktop such as GNOME or Xfce, saving a download in Firefox wrote the site's secret link into the member's home, where it outlasted the file.

**Found by.** An independent test of clients and connectors, by a model.

**How it showed.** With Debian's gvfs running, the link was in `~/.local/share/gvfs-metadata` after the file had been deleted.

**Cause.** Firefox hands each download's address to the desktop's store of notes on files.

**Fix.** The browser is started with that store switched off.

**Elsewhere.** The saved file's name, but no link, stays in the desktop's list of recent files. macOS and Windows also note where a download came from, on the file itself; they were not tried.

**Cost.** The question where to save offers no network shares of the desktop's.

**Test.** `browser.TestABrowserIsKeptFromTheDesktopsNotesOnFiles` checks only the setting, and fails with the fix taken out. The finder's script, with real Firefox and gvfs, passes with and without its trigger.
