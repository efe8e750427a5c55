# Bug 1343: `--at` silently meant a later instant (fixed)

**Found by** an independent model. With `TZ=JST-9` it was 9 hours late, and `yesterday 02:30` an hour late on the first day of summer time.

**Cause.** Go takes a `TZ` that names no zone file for UTC. The time of yesterday was built on today's date, where it did not exist. A time that a change of the zone skips or repeats was resolved without a word.

**Fix.** The date is computed first, and a POSIX rule in `TZ` is obeyed. A time that needs an unknown zone, or that is not exactly one instant in its zone, is refused. The command prints how it has read `--at`.

**Test.** `TestTimeAroundAChangeOfZoneIsExactOrRefused` and `TestPrefixRestore`.
