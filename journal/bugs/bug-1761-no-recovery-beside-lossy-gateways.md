# Bug 1761: a recovered owner stays empty while two gateways lose packets

**Found by** an independent model at d1e79b17, on processes. The fix of [bug 1371](bug-1371-lossy-zone.md) had caused it, and no release has it.

Two of five gateways lost 15% of their packets. An owner that had been slow was still empty 30 s after its fault.

**Cause.** `hasRecovered` compared the member's total ratio, which the lossy gateways raise, with a median that omits them. The exception for one slow link does not cover two.

**Fix.** It compares the ratio at the member's median gateway, which is the measure of that median. The owner then had shards again 12.7 s after it was marked, against 8.5 s at c647f681 (one run each).

**Cost.** With a median of 0, most gateways must have had no late ping for the whole window.

**Test.** `TestMemberRecoversBesideLossyGateways`.
