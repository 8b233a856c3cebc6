# H36: unregistered volunteers locked out clients and the operator

A model tester of the operator's tools found it. With 135 volunteers running before their registration, as the manual advises, every `fetch` failed, and so did the `registry add` that would have ended that state.

**Cause.** The transport counted an unregistered node as a client, and a node keeps its connections. They also kept their client slots after the registration.

**Fix.** After the hello, a non-member that announces capabilities moves to a quota of its own, half as large as the clients'. If that is full, it replaces the oldest session of at least 30 s, or is refused, so that later volunteers can still download the registry. The periodic session check moves a registered peer to the members' quota.

I rejected closing a session at its peer's registration: a wave of 2,000 would repeat all its handshakes at once.

**Cost.** Non-members can hold half as many connections more. Volunteers beyond the quota take turns. A session from before the registration stays untrusted for link estimates until it ends. The simulator does not model the new quota.

**Test.** `TestUnregisteredNodesLeaveCapacityForClients` failed before the fix. The tester's script passes.
