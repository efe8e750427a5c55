# Bug 1334: a failed restore deleted its pin (fixed)

**Found by** an independent model. The only restore point with the objects was pruned in the 5 s before the repetition that the error advised.

**Cause.** The pins were deleted whenever the read returned, also with an error or after Ctrl-C. The first pin also followed the creation of the cluster, or the confirmation of an overwrite.

**Fix.** A restore pins its point once it has selected it. A failure, or a key that has failed, extends the pin to a day, and the error names that time. All attempts of one restore use one nonce, so the one that succeeds deletes their pins. Pruning lists the pins before each batch of points.
The cost is that an abandoned restore delays pruning by a day, unless its `pin-` files are deleted.

**Test.** `TestFailedRestoreKeepsItsPointUntilARepetitionSucceeds`.
