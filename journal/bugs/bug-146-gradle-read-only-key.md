# Bug 146: a read-only key turned Gradle's cache off

**Found by** a model that read the manual: it advises read-only keys for untrusted builds, and Gradle's snippet had `push = true`.

**How it showed.** After its first miss, a build ran a task whose output was in the cache.

**Cause.** Gradle stops using a remote cache for the rest of a build once an upload is refused.

**Fix.** The snippet uploads only if `GRADLE_CACHE_READ_ONLY` is not set.

**Test.** `TestGradle` runs a task that misses and then one that must hit, with a read-only key. It fails with `push = true`.

**Cost.** None.
