# H23: a restored operator directory wrote a registry that new nodes refused

**Found by** a model tester, who restored only the network file and the rotated registry key. `registry add` worked, but then `registry send` failed, and nodes made by `init` did not start.

**Cause.** The command downloaded the updates but did not store them, so nothing in the directory named the key of the new `registry.bin`.

**Fix.** Every write of the registry stores the updates first. A `registry.bin` can also be copied without them, so `registry send` downloads the updates, and a node ignores a `registry.bin` that it cannot verify and asks its peers.

**Test.** `TestDirectoryRestoredWithoutItsUpdatesWorksAfterARegistryKeyRotation` fails without the fix.
