# Bug 1080: the rest of a refused body waited with the refused clients, again and again

**Fixed. Found by** `scripts/bench-overload gateway overload-3`. In several runs, one to four requests had no answer within 20 s, although no input waited for over 10 s.

**Cause,** by reading. A connection discards a refused body without a task, so each further part of it joined the end of the refused clients' queue. A body of a few receive windows took a few such waits, and so did the request behind it.
The loop had a rule for this case, but it applied only to a connection that has a task.

**Fix.** The connection is in the bulk class until the body has ended.

**Test.** `TestRestOfARefusedBodyDoesNotQueueWithRefusedClients` failed 50 of 50 runs before the fix.
