# Bug 414: a rotation with an overlap could not be repeated after its output was lost

**Found by** an independent model, testing the operator's tools.

**How it showed.** `tenure key rotate ID >/dev/full` failed, and its repetition was refused until the overlap ended, in 2 of 2 runs. Nobody knew the new secret, so clients then got 403.

**Cause.** The command applied the rotation before it printed the secret.

**Fix.** With an overlap it prints first, and changes nothing if that fails. A rotation that the map shows to be refused still prints no secret. With `--overlap 0` the revocation still comes first, and can be repeated.
Undoing the rotation after a failed output was rejected: that could revive a secret which a simultaneous command had revoked.

**Test.** `TestCommandFailsIfItCannotWriteItsOutput` now repeats the rotation. The script that showed the bug gets 200.

**Cost.** A command that fails after the output has printed a secret that may not be valid.
