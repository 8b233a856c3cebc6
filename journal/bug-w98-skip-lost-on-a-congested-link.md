# W98: `list --skip-lost` dropped intact rounds on a congested link

**Found by** a model tester on real processes (`skip_lost_with_slow_current_nodes.py`). One segment was lost on all nodes. Seven stale members answered at once, and the other 20 nodes shared 150 kbit/s to two clients. The lists named up to 35 intact rounds as lost, with exit status 0.

**Cause.** A timeout counted as a loss if other replies kept arriving and a quarter of the voters answered. Both are true on a congested link. A search for headers gives each further node 2 s, and its failure covers up to 64 rounds. Sixteen concurrent reads of indexes fill the link until none progresses for the timeout.

**Fix.** A dead node never answers, but a slow one answers late. A failed read is no loss if at least two nodes, and over a quarter of those that answered during it, took 2 s or more. The list then ends with an error that names the congestion, and `--follow` tries again.

Longer waits and repeating the reads one at a time were tried first. They still dropped rounds in 5 of 6 runs in virtual time.

**Cost.** At about 0.2 Mbit/s or less, a list can congest its own link and fail, also at a round that is really lost. `--from-round` passes that round. An audit on such a link can fail likewise if a header at the start of the window is missing.

**What remains.** A client still takes a round for lost if its only custodians are a few slow nodes among many fast ones, or if they do not answer at all during the read.

**Tests.** `TestSlowNodesBesideStaleOnesLoseNoHeaderOfAList` and `TestCongestedLinkLosesNoIndexOfAList` fail without the fix. `TestListSkipsALostRoundDespiteOneSlowAndTwoSilentNodes` covers the limits of the check.
