# Bug 212: a restored cluster adopts the layout of abandoned servers while it starts (open)

**Found by** an independent model, testing the operator's tools.

**How it showed.** Three backend servers that were added after a restored backup waited on their old directories. All nodes restarted, two restored backend servers 3 s late. All six became ready under the abandoned layout with half of the keys each, and 60 of 60 objects got 503.

**Cause.** The three confirm each other. The fix of bug 152 overrules that only while two confirmed servers answer that do not know them, and none does during a start.

**Test.** `TestAbandonedServersPassOnNoLayoutDuringAStart` is marked as expected to fail.
