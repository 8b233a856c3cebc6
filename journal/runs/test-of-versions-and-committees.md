# Test of the reserved versions and the committee ranges

A model that wrote neither design read both, and then ran Python scenarios on 8 to 18 real processes: loopback in a network namespace, `sha256`, 1 s rounds, and a host load of 50 to 210 on 32 cores. A build overlay shifted only the command's clock.

## Finds

| Bug | Effect | State |
|---|---|---|
| [L50](../bugs/bug-l50-wrong-clock-undoes-launch.md) | A wrong clock let a lost update undo a launch. | Fixed |
| [L51](../bugs/bug-l51-offline-registry-below-lost-one.md) | A lost registry replaced a confirmed offline one. | Fixed |
| [L52](../bugs/bug-l52-unreserved-registry-to-wiped-nodes.md) | Wiped bootstrap nodes took an unreserved registry. | Fixed |
| [L53](../bugs/bug-l53-silent-holder-hides-certificate.md) | A rotation took a timeout for a missing certificate. | Fixed |
| [L54](../bugs/bug-l54-handover-carries-no-registry.md) | A handover carries no registry. | Partly fixed |
| [L55](../bugs/bug-l55-interrupted-rotation-undoes-registry.md) | A repeated rotation undid a confirmed registry. | Fixed |
| [S60](../bugs/bug-s60-thief-removes-voters.md) | A thief who removed the voters kept every old round, and a genuine certificate became invalid. | Fixed |
| [H95](../bugs/bug-h95-registry-after-updates-not-pulled.md), [H96](../bugs/bug-h96-removed-bootstrap-nodes-delay-election.md) | A recovery command timed out, and an election was late. | Fixed |

L55 came from random kills, after I had read the code and believed that `blockRegistryChanges` excluded it. All others came from reading or from one precise fault.

## What held

- Pairs of concurrent commands from two directories under publishing load: both rotations, replacements, reseats, limits and registry changes, half of them with a SIGKILL. After the last fix, 156 pairs in four runs lost no registry change or acknowledged entry, and left no conflict. The script does not check the values of confirmed limits.
- In a partition, the minority's directory could change neither the registry nor the configuration, also with `--base-round` (L19, W19).
- A node that returned with a lost rotation reported the conflict. It was repaired on a full disk, killed, and started again (L27, H70).
- A repeated removal asked about its new hazard (W114).
- With 4 of 10 voters alive and a killed rotation, one command replaced the committee and rotated both keys.
- A thief's committee was removed with and without `--base-round`, and the genuine certificates verified. With a base, the thief's document was refused. A run with three wiped voters passed too, but the thief's committee never acted in it.
- Directories of 0c6ec55 and a6211bf with an unsent registry or a suspended rotation were upgraded, and then rotated both keys.
- The commands of the manual's setup ran as printed.
- `audit` exited with 3 in three runs with 4 of 7 voters. Once it said `lost`, about 12 s after the kills; commits probably still lagged. `list`, `certificate` and `verify` noted an unconfirmed configuration with 1 and 4 of 8 nodes.

## Left as it is

- A command whose scan overlaps another's update can fail after 10 s with "no member reported its newest round". Its repetition works.
- Removed members that are still in the bootstrap list count as silent, so clients keep calling the configuration unconfirmed until they are removed there too.
- A devnet's registry loses the first committee at its first edit, so a wipe of all nodes then needs `--replace-committee`. The status says so.
- A wiped node can adopt a lost rotation. It has no data to lose, and reports the conflict.
- `TestRecoveryFromAMisusedPublisherKey` failed once in six runs, at a load of about 200, because 3 of 7 voters answered. Its node logs were not kept, so the cause is unknown.

## Not run

Forged proofs with rewritten ranges and the proof of a retired committee were only read, beside their simulator tests. Also not run: rotations after pruning, over 256 committees, W115, W116, W117, W34, and exit status 3 of `list`.

## Review of the changed tests

I compared the entries with the names of the deleted and added tests, not line by line.

- The tests of separation, deferred bans and the refusal to start went with their mechanisms. `branch_test.go` covers no spread, healing and the full disk. Two conflicting branches of an earlier release are no longer tested or separated, which the changelog says.
- Clients now leave a plain update of their file for a higher branch. That is the design, and rotations stay pinned by tests.
- The tests of the committee ranges had no case in which the operator's voters are unreachable, which hid S60. They have one now.
- The end-to-end nodes always had `registry.bin`, which hid H95 and L52.
