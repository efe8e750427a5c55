# Bug 341: the manual's `mc mirror` exited with 0 without storing a file

**Found by** an independent model, testing the clients.

**How it showed.** A changed file was not uploaded, and a 403 was not reported. The exit status was 0 in 4 of 4 commands.

**Cause.** `mc mirror` replaces no object without `--overwrite`, and ignores a 403.

**Fix.** The manual uploads with `mc cp --recursive`, and withdraws `mc mirror`.

**Test.** `TestUploadSnippetsStoreEveryFileOrFail` failed for mc before, in both ways. With the manual's new commands, the script that showed the bug finds no silent failure.

**Cost.** The snippet uploads unchanged files again, and no longer stores their attributes.
