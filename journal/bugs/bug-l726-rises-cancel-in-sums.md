# L726: Two custody rises cancelled in the voters' sums

A model listed it from the journal, where it was the limit of L4's fix. It was shown only in the simulator.

The publisher knew one rise that most voters lacked, and they knew an equally large one that it lacked. It then sealed a round that lacked the true custodians' majority.

## Cause

A receipt described the voter's directory by the sum of its custody counts. The publisher also took the largest excess in a quorum, although different voters can know different rises.

## Fix

A receipt has a digest of the counts. If that has changed, or the publisher asks, it also has an invertible Bloom table of 1,008 bytes, from which the publisher computes exactly which members the voter knows with a higher count. Each member that any voter of the quorum adds counts as one silent custodian of every column. That bound is by members, so it is at least eight times tighter for a join than the old one by columns.
A voter whose table cannot be decoded does not count, and is asked for one of 12 KiB.

## Rejected, by reasoning

- Requiring equal digests would stop all seals during a wave of joins.
- Sums by buckets of node IDs make a cancellation rarer, but do not exclude it.
- Adding the publisher's own recent rises to the bound is sound only if the voters lack no older ones.
- Lists of the differing buckets need a round trip, and about 200 bytes for each difference at 6,000 members.

## Cost

A receipt grows by about 6 bytes, and by 1 KB after a join or a rise. A voter that is behind without a change of its own costs a round trip. While most voters differ from the publisher in more than about 60 entries, that takes two round trips and 12 KiB for each voter. Beyond about 800, seals wait for the directories to converge. That was not measured in a large network. The fields are in peer protocol 4.

## Tests

`TestSealAwaitsRisesThatOthersCancelInTheVotersSums` failed without the fix. `TestVotersThatLackRisesDelayNoSeal` and `TestVotersThatLackAWaveOfJoinsCountTowardTheSeal` cover liveness, and `TestCustodySketchShowsExactlyTheUnknownRisesOrNothing` the table. `TestVotersThatReportedMoreCustodiansAreAskedAgain` now has eight removed members instead of one, whom the attestations rightly outweigh.
