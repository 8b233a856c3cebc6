# H705: no node connected after a total restart

A model tester found this after a power loss of all machines in a large run, and another reproduced it. The bootstrap entries were names that resolve to private addresses.

**Cause.** A node dials a private address only with evidence that it is in the same network, such as a listed name that resolves to it. The gater inferred that from an address that the record lacks. After a restart, the stored record had the same address as a literal, and the other evidence was only in memory.

**Fix.** Before it refuses a private address of a bootstrap node, the gater resolves that node's listed names and compares. The report proposed to admit every address of a node that has a listed name. That would have sent packets to the private addresses of bootstrap nodes in other homes.

A model tester of this fix kept the bootstrap nodes down, and the other nodes did not dial each other. A listed name that resolves to a private address now shows a private network, as a listed literal does.

**Cost.** One more DNS query for such an address.

**Test.** The case "listed name, also as a literal" of `TestPrivateAddressRules`, and `TestListedNameOfAPrivateAddressShowsAPrivateNetwork`.
