# Bug 41: ordinary patches made an owner's memory grow without bound

**Found by** two independent models, one testing patches and one reviewing the code.

**Symptom.** Patches that copied or added a value, and then removed its large member, left an owner with 1,766 MiB for a document of 0.6 MB.

**Cause.** A child is a slice of its parent's text, so one remaining child kept all of that text. So did a patch's whitespace, a member's name the pointer that it came from, and an emptied array its
capacity. Only the current text was charged, and a document that is patched every 5 s was never parsed again.

**Fix.** The count of [bug 39](bug-39-patch-memory.md) includes each patch and each copy. Once it is twice the estimate for the document's text, the tree is replaced by that text.
The check follows every patch, refused ones too. Copying each child instead would have removed only the first of the four causes.

**Test.** `TestDocumentKeepsNoMemoryOfEarlierPatches` in `internal/metadata/jsonpatch`. On real processes the owner stays at 47 to 54 MiB through 6,000 patches.

**Cost.** A rebuild encodes the document, and the next patch expands it again. It follows allocations in proportion to the document's size, so its share of a patch does not grow with that size.
