# L726: Two custody rises cancel in the voters' sums

Open. A model listed it from the journal, where it is the limit of L4's fix. It was shown only in the simulator.

The publisher knows one rise that most voters lack, and they know an equally large one that it lacks. It then seals a round that lacks the true custodians' majority.

## Cause

A receipt describes the voter's directory by the sum of its custody counts.

## Options

No fix was built.

- A digest of the counts shows that two directories differ, but not by how much. Requiring equal digests would stop all seals during a wave of joins.
- Sums by buckets of node IDs make a cancellation rarer, but do not exclude it, and enlarge every receipt.
- With a different digest, the publisher could add its own recent rises to the bound. That is sound if the voters lack no older ones, but every unknown column counts against every column, so joins would delay seals. It needs a bound by members instead of by columns, and a test during growth.

Test: `TestSealAwaitsRisesThatOthersCancelInTheVotersSums`, which is expected to fail.
