# Bug 196: the migration's check never passed for headers that Tenure normalizes

**Found by** an independent model, as a lead. A test with a proxy that imitates another store reproduced it.

**How it showed.** For an object with no `Content-Type` or an empty one, or with `aws-chunked` in `Content-Encoding`, every pass copied it again and `check` named it.

**Cause.** Tenure reports `binary/octet-stream` for an object without a type, and drops that encoding. The script had been tested only with Tenure as the old store.

**Fix.** The script describes the objects of both stores without the default type and without `aws-chunked`. The manual lists both changes.

**Test.** `TestMigrationAcceptsHeadersThatTenureNormalizes`. All four of its objects failed before the fix.

**Cost.** None.
