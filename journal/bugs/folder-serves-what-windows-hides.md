# folder-serves-what-windows-hides

State: fixed. Rank 2. Harm: exposure.

On Windows, a file that its owner had marked as hidden was published, although wick said that hidden files stay private.

**Found by.** A model that [tried wick as a new member](../a-new-members-trial.md).

**How it showed.** Under Wine, after `attrib +h hidden.txt`, a reader listed and fetched that file.

**Cause.** Only a name with a dot counted as hidden.

**Fix.** Requests, lists and the targets of symbolic links also go by the mark, as does the folder chooser. macOS has such a mark too, and its code has never run.

**Test.** The job "hide a file" of `.ci/windows`, since no other test runs a router on Windows.
