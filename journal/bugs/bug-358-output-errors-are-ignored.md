# Bug 358: a command exited with 0 although its output was lost

**Found by** an independent model, testing the operator's tools.

**How it showed.** `tenure key rotate ID --overlap 0 >FILE` on a full device reported nothing, and the new secret was never written, in 3 of 3 runs.

**Cause.** Commands ignored the errors of their text output.

**Fix.** `Run` checks the standard output of every command. The message says that the command has run, so the operator can rotate the key again.

**Test.** `TestCommandFailsIfItCannotWriteItsOutput` fails without the fix.
