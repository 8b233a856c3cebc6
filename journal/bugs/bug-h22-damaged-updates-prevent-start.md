# H22: a damaged update file prevented every start

**Found by** a model tester, who zeroed a member's stored `configuration-updates` after a registry key rotation. The node exited at each start with "invalid registry".

**Cause.** A damaged value counts as missing, so the node fell back to the network file's registry key. Its stored registry has the new key's signature, and `loadRegistry` tolerated a wrong signature only above configuration 0.

**Fix.** A stored registry that does not verify counts as missing, in any configuration. The node downloads the updates and the registry from its peers. A data directory of another network is still refused, by the identity's and the parameters' bindings.

**Test.** `TestNodeThatLostItsUpdatesStartsAfterARegistryKeyRotation` fails without the fix.
