# Bug 1520: the manual's rclone function broke flags that compare objects

**Found by** an independent model, which tested the fix of bug 1316.

**How it showed.** In a copy within the store, a second run with `--suffix` replaced the saved version by the current one, and one with `--immutable` failed.
Given equal modification times, `--compare-dest` omitted an object of another size, and `--copy-dest` stored the wrong bytes. With `--no-check-dest` before the paths, rclone still deleted another writer's version.

**Cause.** The function's three flags override every comparison, and it refused only two of the flags that depend on one. Its pattern `--*-dest` also took the path after a flag without a value for that flag's value.

**Fix.** It names the flags that have a remote path as their value, and refuses all four others in a copy within the store.

**Test.** `TestRcloneAppliesAWriteOnce`.
