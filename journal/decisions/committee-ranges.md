# Each committee's range of rounds

This supersedes the mechanisms of [S17](../bugs/bug-s17-rotated-keys-forge-old-rounds.md) and [H67](../bugs/bug-h67-second-rotation-refuses-first-committee.md).

## The problem

Whoever has both keys can sign a committee, and with it a certificate for any round. A rotation therefore lists the genuine committees. The command had to work that list out from headers that the thief can forge too: ancestry, bisection, a count of shared voters, `committees.txt`, and finally a flag that asked the operator. Each of five reviews found a further way to get a thief's committee listed, and one listed committee could certify every old round.

## Options

| Option | Result |
|---|---|
| The list is in the checkpoint, and nodes adopt only proofs that extend theirs (the proposed design). | Not built; see below. |
| Each node derives the list from its stored headers when it is asked. | Rejected on paper. A thief's higher term makes its forged ancestors the chain, and a lost header breaks the ancestry as before. |
| A chain of handover proofs, each signed by the outgoing committee. | Rejected on paper. It needs a 25 KB proof for each committee, and a bridge for each replacement. |
| The list is in the checkpoint, and each node also keeps a record that only grows at its end. | Chosen. |

The proposed design has a hole. The list must drop expired ranges, since it travels to 255 voters in every round, and a node that was down for a month must accept a list without any range that it knows. A thief's committee can claim any round and any floor, so it can send that same list to every node. The rotation would then find no range for the genuine rounds, and either invalidate their certificates for good or allow the thief's.
Refusing proofs has a second cost: after a launch from backups, a returning node heals by adopting a proof that does not extend its own.

The record needs no refusal. `CommitteeRecorder` appends what a checkpoint says about rounds after its last one, and only a base or a launch takes anything back. The checkpoint's list is how new and wiped nodes get the earlier ranges. The record is written only if the stored proof could not restore it, so an ordinary round adds no fsync.

## Details that an attack on paper added

- A record never fills in rounds before its first. Otherwise a thief could claim expired rounds at every node.
- A voter first records the checkpoint that it has signed. It may lack that proof, and a forged one could otherwise claim acknowledged rounds.
- When the record is full, new ranges are dropped instead of those of retained rounds.
- The rotation takes a majority for each round, not for the whole list, because records start and end at different rounds.
- Every base checkpoint gets the majority's list. The newest proof may be the thief's, and its list would reach all later nodes.
- The update keeps `genuine_committees` for the rounds after the last range. A stored update has no ranges, so the same rule gives its old meaning.
- Voters check the list against each counted header, and nodes refuse a proof by a committee of a lower version. Members rely on both when they check receipts.

## Upgrade

A checkpoint of format 1 has no list. Each node then bisects its own stored headers once, so a publisher with an empty disk cannot leave the voters without the old ranges.

## What remains

A thief's committee can certify the rounds from its takeover to the base of the publisher key's rotation, unless `--base-round` excludes them. A thief who controls most of the operator's voters, or whose proof most of them saw first after a wipe, decides the list. Documents of rounds that had expired before most voters joined are refused after both rotations.

## Evidence

`internal/protocol/certification/committees_test.go` pushes forged proofs in the simulator, and restarts the node after each. `internal/registrar/committee_ranges_test.go` checks which rounds each committee can certify, with two of five voters lying. `TestRotationOfBothKeysKeepsTheCertificatesOfEveryCommittee` runs nine real processes on loopback with the `sha256` scheme and three changes of the committee; the rotation took 288 ms in one run on a loaded host.
By `wc -l`, 386 lines of the registrar were deleted, and about 560 added in five packages. The estimate was 150.
