# W98: `list --skip-lost` dropped intact rounds on a congested link

**Found by** a model tester on real processes (`skip_lost_with_slow_current_nodes.py`). One segment was lost on all nodes. Seven stale members answered at once, and the other 20 nodes shared 150 kbit/s to two clients. The lists named up to 35 intact rounds as lost, with exit status 0.

**Cause.** A timeout counted as a loss if other replies kept arriving and a quarter of the voters answered. Both are true on a congested link. A search for headers gives each further node 2 s, and its failure covers up to 64 rounds. Sixteen concurrent reads of indexes fill the link until none progresses for the timeout.

**Tests.** `TestSlowNodesBesideStaleOnesLoseNoHeaderOfAList` and `TestCongestedLinkLosesNoIndexOfAList` are expected to fail.
