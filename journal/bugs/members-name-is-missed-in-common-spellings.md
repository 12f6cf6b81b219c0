# members-name-is-missed-in-common-spellings

State: fixed. Rank 2. Harm: exposure.

The name of the member's account was served in Windows-1252, in the escapes of RTF, JSON and addresses, across a tag, and in a file's own name.

**Found by.** An independent test of the fixes to [names in files](../names-in-files.md), by a model. This was in no release.

**Cause.** The search undid only HTML's entities, and never saw the path.

**Fix.** Each piece of a text is searched in every way that it may be read: with its escapes undone, in five code pages if it is not UTF-8, and with its tags dropped or as spaces. The path is searched too.

**Cost.** A page is searched up to four times. The words of a PDF, and the older encodings of Asian scripts, were [searched only later](names-that-no-pattern-finds.md).

**Test.** `metadata.TestTheMembersOwnNameIsFoundInAnyText`.
