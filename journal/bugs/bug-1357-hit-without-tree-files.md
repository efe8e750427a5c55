# Bug 1357: a hit although a file of its tree never existed

**Found by** an independent model.

**How it showed.** A result named an absent tree, whose file was never uploaded. While the tree was being uploaded, a quarter of the reads were hits, over gRPC and HTTP.

**Cause.** The reader of trees skipped an absent one, and left it to the later check of all digests. A tree that arrived in between was present, and its files were in no list.

**Fix.** A tree or directory that is missing when it is read makes the result a miss at once. Only `GetTree` skips one, as its protocol asks. Reading the tree again would turn a rare miss into a hit, for a loop. The fix costs nothing.

**Tests.** `TestTreeThatArrivesDuringAReadIsAMiss`, and a mutant of R53.
