# Bug 211: the replaced process of a drained backend server registered its old address

**Found by** a model following up a lead, on real processes.

**How it showed.** A backend server was drained, and replaced at a new address. Its old process started again before the drain was canceled, and committed its address to the layout. If it kept running, the replacement exited after the cancel.
If it was stopped, the status was healthy, but a PUT got 503 once another backend server stopped.

**Cause.** Only a replica set checked the succession of processes (R25), and a drained server is in none.

**Fix.** A server without slots exits if a newer layout replaces its own address by another. It does so before it stores that layout, so every later start on that disk exits too. A disk that starts at a new or respelled address (bug 134) is not affected, since its layout has another address than the process.

**Test.** `TestReplacedDrainedServerRegistersNoAddress`.

**Cost.** Of two running processes with a drained server's name, the later one stays, where otherwise the earlier does.

**Limit.** A replaced disk that starts at a third address still registers it.
