# W58: operator commands succeeded with a wrong result

**Found by** a model tester, on real processes. Each test fails without its fix.

| Case and cause | Fix | Test |
|---|---|---|
| `--stake 0500` signed 320, because pflag reads a leading zero as octal. | Every integer flag ignores leading zeros. | `TestLeadingZeroDoesNotMakeANumberOctal` |
| Of two `[[bootstrap]]` entries with one key, the second replaced the first. | Their addresses are merged. | `TestBootstrapEntriesWithOneKeyKeepAllAddresses` |
| `network update --add-bootstrap` signed a node ID as a public key. | It refuses a member's node ID. | `TestUpdateRefusesANodeIDAsABootstrapKey` |
| A bootstrap update that was sent by a later call never reached the network file, which was saved only with the flags. | The file is saved whenever the lists differ. | `TestResentBootstrapUpdateReachesTheNetworkFile` |
