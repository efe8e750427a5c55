# Bug 102: a restore at new addresses displaced the running original

**Found by** an independent model, testing the operator's tools.

**How it showed.** A backup was unpacked on other machines, with every address changed, while the original cluster ran. In about half of the restores,
backend servers of the original exited as replaced, and the restored ones served in their place. In the others the restored servers exited.

**Cause.** The layout, the memberships and the map store addresses, and nodes call those so that a moved peer needs no restart of the others. A restored
node has the original's names, cluster ID, secret and creation, so the original accepted its calls, and the higher random boot ID won.

**Fix.** The configuration is the only thing that differs between the two, so the handshake compares that. A process that dials an address which its file lacks sends
checksums of its own entry and of its first backend servers, and the other side refuses unless its file has one of them. That covers every role at once.
Distrusting stored addresses only in a backend server that has moved was rejected without a trial: the restored metadata servers and commands would still have followed the layout and the map to the original.

**Tests.** `TestRestoreAtNewAddressesLeavesTheRunningOriginalAlone` in `test/identity`, and `TestStoredAddressNeedsConfigurationsThatShareANode`.

**Cost.** The handshake's nonce has 16 random bytes instead of 32. A restored file that keeps the original's address for one of the first backend servers is not protected.
A rolling restart onto new addresses for all nodes looks the same as such a restore, so it now gives 503 until the last node has restarted; `7f9a478` served throughout. An independent model found that. The fix stays, since
the displaced original was worse. Keeping the first backend server's address until the end avoids it, with no failed request in one run.

That needs the order backend, storage, metadata, gateway, as another independent model found: a starting node calls the roles before it at the addresses of its own file, as in `7f9a478`. `TestEveryAddressChangesInARollingRestart` follows the manual.
The single edit cannot be allowed again. Its first restarted backend server has the same file and disk as the first one of a restored cluster whose counterpart in the original is down, and must be accepted where that must be refused.
