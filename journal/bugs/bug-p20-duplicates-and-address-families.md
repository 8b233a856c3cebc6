# P20: duplicate identities and IPv6-only nodes (open)

A model listed both from this journal.

**Two processes with one identity.** The younger keeps the peers that the older lacks, and both sign records. To end that, the younger would have to stop itself. Its only evidence is peers' reports, which nothing authenticates, so a member could then stop any node. A safe fix needs a fresh statement signed by the other process, which is a new protocol exchange. Both processes report `duplicate_identity`, and the operator must stop one. `TestYoungerOfTwoProcessesWithOneIdentityGetsNoOtherPeer` is expected to fail.

**IPv6-only nodes.** They have no path to an IPv4-only member. A relay forwards only to members with a reservation, which a public member lacks. Forwarding to any address would make every relay an open proxy, and reservations for all public IPv4 members would load the relays for a rare case. The node reports `address_family`, and needs IPv4. `TestIPv6OnlyMemberReachesAnIPv4OnlyMember` is expected to fail.

A model tester's IPv6-only client also failed to reach members that do have a dual-stack relay, including dual-stack members behind an IPv6 firewall, for which nothing reports `address_family`. A record lists a relay by its IPv6 address only if the member's session with it uses IPv6. Only the opposite direction is promised. No fix was tried: listing one of the two relays by IPv6 would leave IPv4 dialers a single relay, and a third relay address needs a longer `reserve` reply and can exceed a record's 8 addresses. `TestIPv6OnlyClientReachesAMemberThroughADualStackRelay` is expected to fail.
