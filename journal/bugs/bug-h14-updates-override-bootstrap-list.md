# H14: old updates overrode the bootstrap list

**Found by** a model tester, who moved the only live bootstrap node after an update had added it. `network update --add-bootstrap` could not reach the network, and neither could clients with `updates.bin` after `network add-bootstrap`.

**Cause.** Each load applies the updates over the network file, so the update's old address replaced the file's new one. The command did not dial the address that it was about to add.

**Fix.** Nothing says whether the file or the update is newer, so such a node keeps the addresses of both. `network update` also dials the added addresses, and writes only those into the file. `network add-bootstrap` and `remove-bootstrap` refuse an addition or removal that an update would undo, and name the command that works.

**Test.** `TestEarlierUpdateDoesNotHideABootstrapNodesNewAddress` fails without the fix.
