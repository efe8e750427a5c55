# Bug 1404: a download continues in another version with the same ETag

**Found by** an independent model at c647f681, on processes. It is a wrong answer, and needs content with a crafted MD5 collision.

An object had two parts, and both servers of the second were paused. During a GET, the key was overwritten without a condition by two other parts with the same MD5s.
The GET ended normally with the old first part and the new second part, in three of three runs. With another ETag it was cut off.

**Cause.** After a failed read, `objectReader.reloadPointer` takes an equal ETag and size as proof that the same bytes have moved.
From reading, an ended read lease takes the same path, and a copy would store the mixture.

**Fix.** The reader compares `metadatarpc.GetVersionID`, which relocation, refreshes and identical writes keep. A digest of the bytes would also identify them, but versions store none.

**Cost.** A download is cut off, where it used to continue, if a read fails after a copy onto itself or an overwrite with the same bytes. A copy starts again with the new version.

**Test.** `TestFailedReadDoesNotContinueInAnotherVersionWithTheSameETag`.
