# A node proves the addresses that it advertises

This supersedes the firewall and address-change parts of `journal/decisions/nat-traversal.md` and `journal/bugs/bug-w56-ipv4-firewall.md`.

## The problem

Four faults had one cause: the node decided from the *form* of an address whether it worked.

| Form | Assumption | Fault |
|---|---|---|
| Seen by peers, but on no interface | Closed, and never tested | Servers behind a cloud's one-to-one NAT never relayed. |
| In `announce_addresses` | Open, unless it equalled the observed address and failed | A LAN address behind a closed port made a relay that nobody could reach. |
| In `announce_addresses` | Replaces all others | Two servers behind one router lost their LAN path. |
| The same IP address as before | Unchanged | Inbound sessions waited for their timeout after the router chose a new port. |

## Options

1. **Also test the observed address behind NAT.** This is the smallest change, but it fixes nothing alone: the relay capability was in the hello, and a server behind NAT learns that its port is open only after its sessions exist. It also leaves other external ports, names and load balancers untested.
2. **Members try `reserve` at every peer.** This needs no message, but a member without two relays would call each of its peers every 10 s.
3. **Candidates, proofs and offers (chosen).** Each public address, from any source, has one proof state. A dial-back names its destination. A relay announces its open addresses whenever they change, which also replaced the closing of all reserved sessions when a relay finds a firewall.

A member could already make a peer send one small packet to any public address (the delegated call), so naming the destination gives nobody a new power. A node that is not a member can name only its own IP address.

The checks have their own goroutine. A check can wait 20 s for dead sessions, and nodes behind NAT, which never checked before, are the ones that must then change relays quickly.
A blocked address costs one dial-back per 10 s instead of nine, because most members now have one for good.

## Wrong guesses

- I made the finding "only contacted hosts pass" sticky, so that a home router with an address-dependent filter could not flap between open and blocked. On reading it again: two late packets on a busy server would block it, and once it has contacted every node, no proof can ever arrive. I removed that. Members instead prefer relays that are proven, configured, on an interface or in the network file. In a network where a node has contacted nearly every other, such a home router can still be taken as a relay if fewer than two better ones exist.
- My first offer listed every interface address that was presumed open. A test with IPv6-only relays then advertised the IPv4 address of the test host. An address that is not advertised must now pass a check first.
- `publisher_nat_rebinding.py` passed on the old binary in 4 of 4 runs here (8.2 to 8.5 s), because the publisher happened to dial most sessions, and those migrate. A variant restarts the home members first, so that they dial, and applies the fault at a random phase.

## Results

Real processes in network namespaces on a shared 32-core host, with the scripts' own member counts (8 or 9 nodes), no added latency, and `GOMAXPROCS=2`. The old binary is a6211bf.

| Case | Old | New |
|---|---|---|
| Servers behind one-to-one NAT | `audit` could not read from the home members (1 run) | It reads from all, and the first round takes 0.7 to 2.6 s (5 runs) |
| Two servers behind one router, a member's acceptance of 6 MB rounds | 10.5 to 12.5 s (1 run) | 0.63 to 0.67 s (3 runs) |
| A new port at the publisher's router with inbound sessions, the next round's acceptance | 58.7, 18.1 and 12.1 s | 4.3, 8.5, 8.2, 8.1, 8.4 and 0.1 s |

The later runs use copies of the scripts that call `network launch`, and that fix the external port only for the node's socket, so that the launch command can pass the same router.

No real router or cloud was used. A new port is still found by polling, so it costs up to 10 s and then 5 s to end the broken sessions. A peer could report the migration at once; that was not built.
