# H733: busy clients keep their connections

This is what remains of [H704](bug-h704-followers-lock-out-clients.md). The model that fixed its last part found it by reading, and nobody has shown it on real processes.

**Cause.** A node answers every request that it has accepted, so it replaces a client only once that has none open. It asks for that with `CloseRequest`, which a client can ignore. And a freed connection goes to whoever dials first, so a crowd that dials much faster than the node replaces clients delays the operator.

**State.** Open, and not attempted.

**Test.** `TestClientsThatAlwaysHaveARequestOpenLeaveCapacityForANewOne` is expected to fail. The crowd has no test.
