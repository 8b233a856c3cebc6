Superseded by [reserved-versions](reserved-versions.md) for the rule that nodes keep the first update.

# Configuration updates

## Problem

A leaked key or a wish for more capacity meant a new network. An edited network file was worse than useless: a shorter `retention` deleted
a node's custody, and a lower `max_blobs` made it ban every honest peer.

## Which configuration applies to a header

| Option | Verdict |
|---|---|
| By round range: "from round N on" | Rejected on paper. It is safe only if the update reaches everyone before round N, which is a bet on time. A node that lacks the update sees a bad signature, and bans its sender. |
| By the version in the header's term | Chosen. A node that lacks the update can tell, asks the sender for it, and bans nobody. The price is a new term for each update. |

Updates are a hash chain, each signed by the registry key in force before it, so the original file verifies all of them.
The handshake compares only the original parameters, because a node must be able to connect in order to learn the updates.
A data directory is bound to them once a peer has accepted them, so that a wrong file at the first start can be corrected. Until then the node prunes nothing.

A running node replaces the pointer to its configuration. Restarting the node inside its process would have been less code, but 6,000 nodes would drop their connections in the same second.

## The last valid header of a key

The tool must name it while the old publisher may still be acknowledging rounds.

| Option | Runs that lost an acknowledged reference |
|---|---|
| Ask the committee for its newest header, then sign | 3 of 4 |
| Sign a suspension, wait until half of the committee has stored it, ask those, then sign | 0 of 6 |

Method: `go test ./e2e -run RevokesNoAck`, 9 processes on loopback, `sha256`, a round every 20 ms, three rotations a run, host load 60 to 75 on 32 cores.
For the first row the suspension flag was left unset.

The newest header may be a thief's, and naming it would revoke real rounds for good. So the default must descend from a recent certified round.
The first version of that check refused honest networks in every run of the same test, because the chain grew between the poll and the
read of the headers. The second refused in 1 of 4, because a reply lacked a round that was still being confirmed. It now follows descendants, and retries for 3 s.

### Wiped voters look like a new network

Intact disks were not counted if no answer had a header with a term. With five of seven voters wiped and all other nodes down, a rotation revoked every round, and an acknowledged
reference stayed `unavailable` after the others returned (`go test ./e2e -run WipedVotersForANew`).

| Option | Verdict |
|---|---|
| Always count them, and exempt voters without a record, as an election does | Rejected on paper: a wiped disk loses the others' records too. |
| Half of the voters with a stored vote, or an answer from every voter | Chosen. A network that never had a term and has a seat that never started needs `--replace-committee`, which asks first. |

A longer interval now needs the same answers, because the reported round decides when the window of fewer rounds applies. The warning of `--replace-committee` said "superseded" even where a rotation revokes.

An election still starts a new chain after 2 s if a whole quorum and the publisher are wiped, which is a stated assumption. Those voters then have stored votes, so a later rotation revokes the superseded rounds.

## Old headers of a revoked key

A signature no longer shows that an old header is real.

| Option | Cost |
|---|---|
| List the valid hashes in the update | 4 MB for a window, for every client and in every certificate file |
| A Merkle root, and a path with each header | The same 4 MB on every node, and a new header format |
| Ancestry: a member stores such a header only as the parent of a stored one | None. Chosen. |

Strict ancestry would stop backfill at one header that nobody has, so a header that three members supplied on request also counts.
At first clients checked only the round range. They now need a certificate or a proven descendant.

A forged round 2^40 stays in the store after the revocation. The first attempt lowered only the newest round, and backfill went on reporting two windows of missing rounds below the forged one.

## The registry key

A thief can sign registry version 2^64-1. A node therefore adopts a new key only together with a registry of that key, whatever its version.
A thief who signs the next update first wins. Only a second, offline key could prevent that, and a released network file has none.

## Times

Real processes on loopback, host load 60 to 95 on 32 cores.

| Step | Network | Time |
|---|---|---|
| Rotation of both keys and both limits | 8 nodes, `kzg`, stored by the previous release | 0.23 s |
| Any update, with one voter down | 9 nodes, `sha256`, 1 s rounds, three customers | 3.2 s, of which 3 s is that voter's timeout |
| Four more acknowledgements after it | the same | 1.8 s |
| Replacement of the committee, 4 of 7 voters down | the same, idle | 5.5 to 7.1 s |
