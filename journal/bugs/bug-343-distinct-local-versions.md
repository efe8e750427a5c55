# Bug 343: `publish_wheel.py` took two local versions for one

**Found by** an independent model, as a lead. A test on a real cluster confirmed it.

**How it showed.** After `1.0+g0a01`, the script refused `1.0+g0a1` as already published.

**Cause.** It removed leading zeros from every run of digits. In a local version, PEP 440 does so only for a segment that is entirely numeric.

**Fix.** The local version is normalized by that rule. No release had the script, so no reserved name needs conversion.

**Test.** `TestWheelsWithDistinctLocalVersionsArePublished`, which failed before. It also requires that `+a.01.0` is refused after `+a.1.0`.

**Cost.** None.
