# Bug 305: a wheel still replaced a published one under another spelling

**Found by** an independent model, testing the fix of [bug 178](bug-178-wheel-under-another-spelling.md).

**How it showed.** After `1.0.post1`, `publish_wheel.py` accepted other bytes as `1.0post1`, and pip installed those. So it was for `v1.0`, and for the tags `py3.py2` after `py2.py3`.

**Cause.** The script normalized a few spellings, and accepted all others as new names.

**Fix.** It refuses a name unless its normalized form has a canonical version and build tag. Tag sets are sorted instead, since auditwheel writes them unsorted.
If another program has stored a wheel that is not canonical, every wheel with its release number is refused. `publish_npm.py` already refuses other spellings.

**Test.** `TestWheelWithoutACanonicalNameReplacesNone`, which failed before. Once, 165,600 generated names were compared with the library `packaging`, which takes them for 720 wheels:
the accepted spellings of each wheel had one normalized name, and no two wheels shared one.

**Cost.** A wheel with such a name must be renamed.
