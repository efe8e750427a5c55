# Bug 1425: the sccache recipe leaves its credentials to the next job (open)

**Found by** an independent model, on real processes.

**How it shows.** A second job on the same machine runs the recipe, and `sccache --start-server` fails with "Address in use". If the job continues, it compiles through the first job's server.
A job with a read-only key wrote the cache that way, and the version named the first job's key.

**Cause.** The server holds the credentials, listens on one loopback port for all jobs, and is never stopped. Bugs 1415 and 1416 are of the same kind.

**Not tried.** A private `SCCACHE_SERVER_UDS` for each job, and `sccache --stop-server` at its end. Stopping the server between the jobs sufficed in the reproduction.

**Test.** `TestSccacheRecipeLeavesNoServerForTheNextJob`, in `make test-clients`, is expected to fail.
