# W56: a dial-back over IPv6 hid an IPv4 firewall

A model tester of the operator's tools found it. A dual-stack member whose firewall filtered only IPv4 reported `public`, took no relay, and was unreachable for IPv4 clients.

**Cause.** One `firewallState` took the dial-backs of both families.

**Fix.** Each family has its own state and checks. A node takes relays if either is unproven, or if only IPv6 could be tested. The reported reachability follows IPv4, so a node whose IPv6 alone is filtered stays a relay for others.

**Cost.** One more dial-back every 10 s on a dual-stack node.

**Test.** `TestDialBackProvesOnlyItsOwnFamily` fails if both families share one state. The tester's script passes.

## The IPv4 result never expired without IPv4 sessions

A model tester found this by reading the fix. Only a check over IPv4 advanced that state. A node whose last IPv4 session ended after one failed check, or after a proof, kept that result and took no relay.

A check that tests only IPv6 now ages an earlier IPv4 result, which then ends as unproven. The cost is two reservations for such a node. `TestIPv4ResultExpiresWhileOnlyIPv6IsTested` fails without the fix. The case was not shown on real processes.
