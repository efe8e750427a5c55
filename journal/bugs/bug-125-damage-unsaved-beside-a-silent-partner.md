# Bug 125: a restart forgot damage that was found while the partner was silent

**Found by** an independent model, trying to break the fixes of the second copy.

**How it showed.** `tenure fsck` found damage in about 23 volumes while their partner was paused. After a restart the status was healthy, and 17 objects were unreadable once the partner stopped.

**Cause.** The catalog was saved only after an attempt to repair, and four attempts at a time each waited 3 s for the partner.

**Fix.** New damage is saved before any repair, without its delay between attempts. A disk that refuses the catalog does not hold the repair back.

**Test.** `TestDamageIsSavedWhileThePartnerIsSilent` in internal/storage.

**Cost.** One more write of the catalog for each discovery. Further damage in a volume whose repair is running is saved when that attempt ends. Attempts that wait for a silent partner still delay the repair of other volumes.
