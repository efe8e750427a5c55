# Bug 163: simultaneous drains each counted on the other's server

**Found by** a model, reading the drain command.

**How it showed.** Two of three storage servers, or both metadata servers, were drained at the same time. In 7 of 8 attempts both commands were accepted, although the drains could not both end. No request failed.

**Cause.** The command checked the remaining servers, and then sent its change without a condition.

**Fix.** The change names the drains that the check has seen. The controller refuses it if there is another by then, and the command repeats its check.

**Test.** `TestSimultaneousDrainsLeaveEnoughServers` in test/operations.

**Cost.** One field in a message.
