# Bug 349: a cut link to one witness hides its record, and delays each new backend boot

**Found by** an independent model, testing the fix of [bug 345](bug-345-restarted-witnesses-are-ignored.md), which caused the delay.

**How it showed.** With `lease_duration = "500ms"`, an owner is cut off from one of three witnesses, and two backend servers restart. On real processes, an owner lost its lease in 6 of 9 rounds, and in none of 9 without the cut.

**Cause.** The read of the saved records waits for every witness, but chose its route as an exchange does: no relays while most witnesses answer directly. So it waited for the timeout of 500 ms, while the controller did not, and continued without that witness's record.

**Fix.** The read always uses the relays. No owner lost its lease in 9 rounds, nor in 9 with a witness that no node reaches.

**Limit.** The search for a relay begins after 500 ms of silence. An independent model showed that a cut which begins with the restart still costs a lease of 500 ms, in 7 of 7 rounds, and none of 2 s. The manual expects needless takeovers from short leases.
A witness that starts behind a cut link just before the backend can also be missed, which is part of bug 15's remainder.

**The same mistake elsewhere.** A starting node's read already always uses relays. An exchange needs only a majority, so its rule holds.

**Test.** `TestSavedObservationsAreReadBehindACutLinkWithoutATimeout` fails without the fix.

**Cost.** None without a fault. After a new backend boot, a metadata server also searches for a relay to a silent witness, as it does after its own start.
