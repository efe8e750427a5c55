# Bug 1105: `tenure bench` counts its own limit of open files against the store

**How it showed.** With a limit of 32 files and 512 workers, a run against a mock reported 4,406 retries and a p99 of 358 ms, and named no cause.

**Fix.** The client counts the dials that fail with EMFILE, and the command says so, with the remedy. It also closes its connections before it writes its report.

Refusing such options at the start lost: most runs never reach `--max-in-flight`, and the connections can exceed it, since duplicates race and each endpoint has its own pool.

**Test.** `TestBenchNamesItsLimitOfOpenFiles`.
