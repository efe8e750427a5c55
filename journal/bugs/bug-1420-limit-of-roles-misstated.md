# Bug 1420: the manual overstated the limit of roles

**Found by** an independent model.

**How it showed.** The 137th role of 30 KiB was refused, where the manual said "1,000 roles of 32 KiB each".

**Cause.** Roles count toward the 4 MiB of all rules and grants, which keeps the cluster map small. The sentence omitted that.

**Fix.** The manual states all three limits, and the program is unchanged: 32 MiB of roles would be part of every map that a node loads. 1,000 roles fit at up to 4 KiB each.

**Test.** None is new, since no behavior has changed.
