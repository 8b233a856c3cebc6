# W747: a wiped member with an empty registry confirmed its custody alone

**Found by** a model tester on real processes, also in 0.6.0. A member ran `init` before the first import, as the manual's launch has it, and later offered 64 columns. After the loss of its store, it confirmed 8 columns without any peer, and answered `not_custodied` for the others.

**Cause.** It fell back to the `registry.bin` of its set-up. That lists no other member, so its recovery and its record check needed no answer.

**Fix.** A new or copied disk whose registry lists no other member waits for a newer registry, if the network file names another bootstrap node. Without one, the node has nobody to ask.

**Cost.** The only member of a network stays provisional after a disk loss while its network file lists nodes that are no members.

**Test.** `TestNewDiskWithARegistryWithoutOtherMembersAwaitsPeers` fails without the fix.
