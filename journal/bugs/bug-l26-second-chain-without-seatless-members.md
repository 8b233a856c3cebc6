# L26: a wiped committee started a second chain while members without seats were down

**Found by** a model tester, on real processes.

**How it showed.** Eight members had no seats. While they were stopped, the publisher and the four voters were wiped. Round 1 of a second chain was acknowledged, and an earlier entry left `list`.

**Cause.** The answers of all seats proved that the network was new. Members without a seat store rounds too.

**Fix.** If no round is known and under half of the voters are intact, a registry with such members needs `network launch`. Polling them instead would make a large network wait for thousands of members.

**Cost.** A new network of more than 255 members always needs that command once.

**Test.** `TestWipedCommitteeDoesNotStartASecondChainWhileMembersWithoutASeatAreDown` fails without the fix.
