# Bug 1544: the steps of a recovery or restore fail between two releases

**Found by** an independent model, on processes of 87972f03 and c647f681. No release had it.

Before the finalization, and after one recovery by the later release, `inspect`, `plan` and `apply` refused each other's documents if the hosts had different releases.

**Cause.** The fixes of bugs 1430 and 1431 added two fields to `datadir.Description` without a cluster version. c647f681 refuses unknown fields, and its plans lack them.

**Fix.** Both fields are empty, and `recovery-ids` is not written, until a directory of the plan has the format of cluster version 13.

**Cost.** Bugs 1430 and 1431 remain until the upgrade is finalized. Their tests now use upgraded directories.

**Test.** `TestDescriptionsHaveNoNewFieldBeforeTheUpgrade`.
