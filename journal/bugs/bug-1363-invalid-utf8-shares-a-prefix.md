# Bug 1363: claims with invalid UTF-8 shared one prefix

**Found by** an independent model.

**How it showed.** Jobs of five branches whose names differed only in an invalid byte got one prefix, and overwrote one key.

**Cause.** The JSON decoder had replaced each such byte by U+FFFD before the check for valid UTF-8.

**Fix.** A claim in a scope or in a job's name must not contain U+FFFD. That also covers an issuer that replaces the bytes itself.

**Cost.** A name that really contains that character is refused.

**Test.** `TestRoleAdmitsOnlyTheTokensThatSatisfyIt`.
