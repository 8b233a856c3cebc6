# Faults of the network path

## Problem

A review against the RFCs, with reproducers in network namespaces, found five ways in which a node looked connected or public and was not.
Each now has a test that was run against 0c6ec55 and fails there.

| Fault | Effect at 0c6ec55 |
|---|---|
| The path MTU falls | Publishing stopped for 108 s, and a requested chunk was missing after 12 minutes. |
| A relay has two addresses | 0 of 3 dials to its member succeeded. |
| An address-dependent firewall | The node stayed `public`, and a fetch failed. |
| IPv6-only voters | An IPv4-only publisher stayed `electing`. |
| One stateless-reset key for two QUIC transports | One cleartext connection ID was enough to end a session. |

## Path MTU

quic-go raises its packet size and never lowers it. One option was to keep that and reconnect after a stall. quic-go does not expose acknowledged stream offsets,
and a detector that does not mistake overload for a black hole needs 15 to 25 s, which is two rounds. The other was to stay at 1,200 bytes, which never stalls on a path of 1,280. We took it.
New rounds travel as datagrams, which find their own size in both directions, so only reads and backfill pay.

`BenchmarkRound/*/download-burst` with `COLONNADE_LIVE_TRANSPORT=quic` moves one member's round over streams from 16 peers in one process, on 2 threads.
Old and new ran alternately on a shared host with a load average of about 400 on 32 cores, so the CPU figures are noisy. The new binary has all changes of this page.

| | With discovery | 1,200 bytes |
|---|---|---|
| Loopback, CPU ms at both ends | 24.8, 25.3, 26.3 | 26.4, 30.4, 24.9 |
| Link shaped by `tbf`, ms | 616, 605, 604 | 600, 602, 610 |
| Link shaped by `tbf`, CPU ms | 429, 466, 374 | 491, 528, 418 |

So streams cost 4 to 15% more CPU in the median, and no measurable time. We expected fewer bytes per connection without the probes, but `BenchmarkConnection` shows 2,250 for both.

Below 1,200 bytes QUIC cannot work at all, and pings still pass. The detector exists for that case: after a check in which data was sent and none acknowledged,
it asks for an echo of full packets, and ends the session after three checks that heard the peer without an echo. Starting the echo at any loss was rejected by calculation:
130 sessions would add 0.6 Mbit/s to a link that is already overloaded. A peer of the previous version still grows its packets, so its direction can stall as before.

## Relays and source addresses

Reading the destination address of each relay packet would have needed state per dialer. The member's session already knows the address that the member dialed, which is the one that it advertises.
Relay packets and a session's first datagrams now leave from there.

## Firewalls

The proposed fix was a dial-back from a third node. That alone cannot help a small network, where the node has contacted every third node too.
So the burden of proof is reversed: a node keeps relays until a dial-back arrives from a host that it has not contacted for ten minutes. It stays `public`, and a relay itself, unless dial-backs are really lost.
In a large network the first check should give the proof, so that no record changes. That was not measured. The proof expires, because a firewall remembers the contacts of the node's previous process.

## Address families

A node without IPv4 reserves a dual-stack relay and advertises that relay's IPv4 address. Dialers need no change.
The mirror image would give nearly every member a relay and a second record at each start, for the sake of a rare IPv6-only dialer. That node reports `address_family` instead.

## Version mismatch

A refused protocol ID means another version or another network. The dialer now proposes the neighboring versions on a second stream, which tells the two apart and needs nothing from the old peer.
