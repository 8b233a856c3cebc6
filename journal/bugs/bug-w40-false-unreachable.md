# W40: a reachable member reported `unreachable`

A model tester found it: a member that had dialed all its sessions reported the warning 3 s after `audit` had connected to it.

**Cause.** The diagnosis counted only the inbound connections that were open at that instant, although the manual says 5 minutes.

**Fix.** Admission remembers when the last inbound connection ended, and the diagnosis asks for any within 5 minutes.

**Cost.** Nothing.

**Test.** `TestInboundPeerIsRememberedAfterItDisconnects`. It fails if only open connections count.
