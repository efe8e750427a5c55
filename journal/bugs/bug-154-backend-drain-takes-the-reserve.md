# Bug 154: the drain of a backend server that did not fit made every PUT fail

**Found by** an independent model, testing the operator's tools.

**How it showed.** Four backend servers were each 15 MiB above their reserve. A drain was accepted, copied two of them into their reserve, and stopped. Every PUT got 507 until the operator canceled it.

**Cause.** A drain checked only hosts, and a move paused only once its target was in the reserve, which is where clients are refused.

**Fix.** Each server reports its space above the reserve, and estimates the size of each slot. The drain of a working server is refused if any server would gain more than it has. The copies of a step do not start unless they fit,
so the slots of a dead server move as far as they do. A server that gains at most one step's slots may still use its reserve, as bug 66 requires.

**Test.** `TestDrainNeverTakesTheReserve`.

**Cost.** Two fields of a server's status, and one status call to each server for each step of a large move.
