# word-file-is-served-with-a-name

State: fixed. Rank 1. Harm: exposure.

A Word file with a blank author was served with a name in a property that Outlook or a sensitivity label had written, or in a picture's address on an older system.

**Found by.** An independent test of files and formats, by a model.

**Cause.** Only a list of properties was read, and only two forms of a home folder's address.

**Fix.** Any property or document variable that has text holds a file back, in both formats, unless it is on a list of harmless ones. Addresses are also found with colons or escapes, on servers, sticks and OneDrive, and behind `../`.

**Cost.** Of 1,032 public test documents, 412 were held back before and 417 are now. A pen name no longer covers a document that also has a company or a custom property.

**Test.** `metadata.TestAnOfficeDocumentIsHeldBackForAnyPropertyThatMayNameSomebody`.
