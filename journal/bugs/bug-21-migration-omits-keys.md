# Bug 21: the migration omitted keys and headers, and its check passed

**Found by** an independent model, following the manual's procedures with real clients.

**How it showed.** Of five keys, those with `.` or `..` and one of two Unicode forms were not copied, and `rclone check --download` reported 0 differences. `Expires`, some user metadata and
changes of metadata between the passes were lost. rclone added `mtime` and `btime`, so `create-only` then refused the upload that had made the original.

**Cause.** rclone maps objects to files, and the check used the same mapping as the copy.

**Fix.** `scripts/copy_bucket.py` copies with boto3. Keys and headers pass verbatim, and each key that fails is named. Its check compares every header and byte, and the manual then compares
the keys by another program and operation: the aws CLI with ListObjects. A separate check after rclone was rejected, since it could only have failed for every object with the added metadata.

The new test found one more cause in the product. A read reports `binary/octet-stream` for an object without a Content-Type, so no tool can tell whether to store that header, and the identical
PUT still got 403. The comparison for `create-only` now takes the default and none as equal.

**Tests.** `TestMigrationKeepsEveryKeyAndHeader`, and `TestMigrationNamesWhatItMissed`, in which a proxy spoils the copy in six ways. Both fail with the old page. `identical_puts.txt` has the Content-Type.

**Cost.** The migration needs Python, uses one core for each process, and sends a HEAD to both stores for each key in each pass. On a heavily overloaded machine, a first pass over 2,500 objects of 8 KB took 48 s, and the last step 78 s.
It was tested only with Tenure as the old store, and with objects of up to 21 MiB.
