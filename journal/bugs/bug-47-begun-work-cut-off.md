# Bug 47: downloads and DeleteObjects that had begun were cut off

**Found by** an independent model, testing under load. The timers of slow clients were a separate cause, with a file of their own.

**How it showed.** With storage servers at 100 Mbit/s, a fifth of 64 clients' downloads ended in the body, at under half of the capacity. On a slow backend, 10 of 64 DeleteObjects got 503 after their first key was deleted.

**Cause.** Read-ahead held no permit, so reads queued beyond their timeout of 3 s and were sent again. A further step of an admitted request failed after 12 s in a gate's queue, even while that gate was working.

**Fix.** Each segment of a large download or copy holds a permit until its reply, and reads ahead only if nothing waits. Its first segment is admitted like an upload's first chunk ([bug 45](bug-45-uploads-collapse.md)). A read's timeout follows the mean latency.
A step of an admitted request now fails only once its gate has completed nothing for 12 s. In one run each, all 114 downloads finished, at 33.3 of 37.5 MB/s, and all 64 DeleteObjects succeeded.

**Test.** `TestDownloadsThatHaveBegunFinishOnSlowStorage` and `TestAdmittedDeletionsWaitForAsLongAsOthersComplete`.

**Cost.** A DeleteObjects on a slow backend can take over 12 s. A read ahead to a server that has just stopped keeps its permit for up to 3 s.
