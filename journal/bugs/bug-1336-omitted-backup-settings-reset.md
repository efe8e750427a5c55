# Bug 1336: `backup start` reset the settings that it was not given (fixed)

**Found by** an independent model. Returning to an archive shortened its `--keep` to 30 days, and a repetition with one flag discarded `--bucket` and `--interval`.

**Cause.** The flags had defaults that replaced the earlier values. Only a longer period was kept, and only that of the latest archive, which the map names.

**Fix.** An omitted flag keeps its value, also `--region` and `--ca-file`, and `--all-buckets` ends a list of buckets. Each restore point records the three settings, so they return with their archive. An archive whose newest point is from before cluster version 13 needs `--keep` on a return. A shorter period needs a confirmation, so a script that shortens it needs `--yes`.
A list of former archives in the map lost, since it would grow without limit.

**Test.** `TestOmittedSettingsStayWithTheirArchive`.
