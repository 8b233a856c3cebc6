# Reserved versions and a fork choice

This supersedes the fixes in `bug-l19`, `bug-l27`, `bug-w19`, `bug-w115`, `bug-w116` and `bug-h70`, the launch counter of `bug-l30`, and the rule "nodes keep the first update" of `configuration-updates.md`.

## The problem

Six open bugs had two causes, which a study of their journal files found. A command reported success once any bootstrap node had its change, so two copies of the operator's directory could both succeed.
And forks never healed, while both branches used the same version numbers. A term names only a version, so the rounds of a lost branch could supersede acknowledged ones.
Seven mechanisms had grown around that: the separation of conflicting nodes, deferred bans, the refusal to start, the client's switch, polls for conflicts, ordered visits and the launch counter.

## The choice

The study proposed reservations at the voters and a choice of the highest branch. That was built, with five changes. All five came from reasoning about the code, and no alternative was run on real processes.

| Proposal | Built | Why |
|---|---|---|
| Only a recovery takes its version from the clock. | Every version is the time in microseconds. | One rule. It also keeps new versions apart from the consecutive ones of earlier releases, and from those that an unrecognized snapshot has lost. |
| A header of a discarded version is invalid. | It is verified with the preceding configuration. | Nodes discard no key, so that works. A node that switches would otherwise hold a newest header, grants and checkpoints that nobody can verify. Rounds under an unconfirmed update also stay valid. |
| A voter adopts nothing below its reservation. | It learns any higher branch from its peers, but counts for a command only without a higher reservation. | With the proposal, a command that is killed after its reservation leaves a quorum unable to follow the publisher. The study's model checks only safety. |
| Elections pass the reservation on. | A command needs its quorums at every committee that may act, and an update is confirmed only where it was reserved. | The election stays unchanged. The price is a dependence on the clock; see the model. |
| Peers on conflicting branches close their sessions. | They keep talking, and coverage reports count the other as down. | With distinct versions, each side's new items are unverifiable for the other, so nothing needs filtering. Ignored requests had caused W116. |

Nodes never discard a rotation, so two concurrent commands must not fork over one. The first copy of an update therefore goes to one voter, which takes it only while it holds that reservation.
A client stores nothing, so it may discard a rotation of the publisher key that it has learned from a node. Only the current registry key can sign the branch that makes it do so.

A registry's signed head is its reservation, so `registry send` still needs no key. Its version exceeds that of the configuration, or a lost registry would replace those signed after a launch. The study had missed that for changes after the launch.

Every chain starts with a launch. A wiped network whose base is only in its updates needs one too.

## The model

`reserved-versions-model.py` searches three commands, two committees of three voters and one handover.

| Variant | Result |
|---|---|
| Voters with a higher reservation count | Loses a confirmed update, found after 4,323 states |
| A later committee confirms an update that an earlier one reserved | Loses one, after 60,374 states |
| As built, but a later command may have a lower version | Loses one, after 346,050 states |
| As built | Safe in all 996,682 states |

The second row was my first implementation, and had passed every test. A repeated command now signs an empty update with a new reservation in that case.

## On real processes

A script ran one publisher and seven voters for 200 s, with one-second `sha256` rounds, at a host load of 80 to 110 on 32 cores. Two copies of the operator's directory ran random commands, of which 30% got a SIGKILL after 50 to 700 ms if they were still running.
Every 4 to 10 s, a voter was killed and restarted, or the nodes were partitioned for 2 to 14 s, with one copy on each side. One customer published throughout.

| Program | Confirmed updates lost | Confirmed members lost | Acknowledged entries unlisted | End state |
|---|---|---|---|---|
| a6211bf, one run without rotations | 6 of 263 | 15 of 176 | 0 of 139 | One directory conflicts with the network |
| This design, one run without and two with rotations of the publisher key | 0 of 438 | 0 of 250 | 0 of 363 | One version everywhere, and no ban |

Networks of 0c6ec55, 81e0f60 and a6211bf, each with both keys rotated and an unsent registry, were upgraded, rotated both keys again, and verified all 8 references.

## Wrong guesses

- I meant to delete the check for a forgotten base entirely. Snapshots of all nodes need no launch, so a command could still send a lost rotation over acknowledged rounds. A comparison of versions replaces the file's reading of headers.
- I first let `registry send` and `network update` refuse every send without intact voters. A restored network then could neither take the operator's files nor be launched. Sending what was reserved earlier needs no quorum; only signing and reporting success do.
- Counting a conflicting member as down made its peer report `data_lost` for too few custodians, which is W116 again. The long test showed it. Only the margins count it as down now.
- A replacement first asked only the old committee for its reservation, and so failed when no voter was left. I found that by reading, and `TestCommitteeWithoutALiveVoterCanBeReplaced` failed before the fix.

## What remains

- A node with a lost or unconfirmed rotation needs the operator's `updates.bin`. A wiped node that meets it first can adopt that rotation, and then needs the same repair.
- A launch or replacement from a machine whose clock is behind a lost version does not supersede that version. Commands now compare clocks; see [L50](../bugs/bug-l50-wrong-clock-undoes-launch.md).
- A handover carries no registry. If most of the old committee stores a registry, and a command later reaches only a new committee of which no member has learned it, that command can replace it. The publisher is connected to both committees and passes the registry on, and no test produced this.
- Bootstrap nodes without any registry take an unsent one without a reservation, because no voter can be found then. The command still reports success only after a majority. It now asks first; see [L52](../bugs/bug-l52-unreserved-registry-to-wiped-nodes.md).
- Two branches of consecutive versions, from earlier releases, are no longer separated. The changelog asks for their repair before the upgrade.
- Every change needs over three fifths of the voters. With fewer, dead members are removed by `--replace-committee`, with the risk of L16.
