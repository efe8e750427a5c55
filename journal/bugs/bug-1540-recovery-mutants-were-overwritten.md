# Bug 1540: seven mutants of the backend's recovery were deleted

**Found by** an independent model, in a review of 87972f03.

That commit added three mutants of a recovery's map by overwriting `test/mutants/recovery_test.go`, which had seven others. No test failed, and no release was affected.

**Fix.** The file is restored, and the three mutants are in `adoption_test.go`.

**Test.** `go test ./test/mutants` checks that all ten edits apply.
