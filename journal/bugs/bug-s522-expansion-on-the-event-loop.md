# S522: one member's abbreviated pushes could occupy any node's event loop

A model tester found this by reading. No release had it, and it could only delay rounds.

**Trigger.** A member pushes abbreviated certificates in which 255 signers each claim 127 columns. It is not banned, since a forwarder sends before it verifies.

**Cause.** The event loop expanded the push, and derived each signer's columns: 14 ms for a message of 17 kB, in a benchmark of that derivation.
By calculation, the rate limit of a hub or a publisher allows 200 such messages at once, and 49 in each further interval.

**Fix.** The job that verifies a copy also expands it. The messages still occupy the workers for reads, as invalid whole certificates do.

**Test.** `TestAbbreviationIsExpandedInAJob` failed before the fix.
