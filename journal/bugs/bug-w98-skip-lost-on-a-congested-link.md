# W98: `list --skip-lost` dropped intact rounds on a congested link

**Found by** a model tester on real processes (`skip_lost_with_slow_current_nodes.py`). One segment was lost on all nodes. Seven stale members answered at once, and the other 20 nodes shared 150 kbit/s to two clients. The lists named up to 35 intact rounds as lost, with exit status 0.

**Cause.** A timeout counted as a loss if other replies kept arriving and a quarter of the voters answered. Both are true on a congested link. A search for headers gives each further node 2 s, and its failure covers up to 64 rounds. Sixteen concurrent reads of indexes fill the link until none progresses for the timeout.

**Fix.** A dead node never answers, but a slow one answers late. A failed read is no loss if at least two nodes, and over a quarter of those that answered during it, took 2 s or more. The list then ends with an error that names the congestion, and `--follow` tries again.

Longer waits and repeating the reads one at a time were tried first. They still dropped rounds in 5 of 6 runs in virtual time.

**Cost.** At about 0.2 Mbit/s or less, a list can congest its own link and fail, also at a round that is really lost. `--from-round` passes that round. An audit on such a link can fail likewise if a header at the start of the window is missing.

**Tests.** `TestSlowNodesBesideStaleOnesLoseNoHeaderOfAList` and `TestCongestedLinkLosesNoIndexOfAList` fail without the fix. `TestListSkipsALostRoundDespiteOneSlowAndTwoSilentNodes` covers the limits of the check.

## A few slow custodians

That check missed a round whose only custodians were a few slow nodes among many fast ones. Reads prefer fast nodes, and wait 2 s for a further header and 4 s for a certificate. A client that is short of CPU time gives up on healthy sources in the same way.

**Fix.** A failed read now only starts a poll (`pollNodes`), which gives each member the whole timeout.

- The poll requests missing headers and certificates themselves, so the list continues if any node has them.
- For unread indexes it requests inventories, once for a batch of 128 rounds and after that batch's reads have ended. If the claimed columns suffice, the list ends with `ErrSlowNodes`.
- A member that does not answer is up if it sends any other message, or signs a checkpoint that is newer than the poll. It then counts with the columns that it advertises. One ordinary member with a hung disk therefore blocks few skips.

The first version asked each node once. `TestListSkipsALostRoundDespiteOneSlowAndTwoSilentNodes` then failed, because its slow node did not answer in time after the failed read's requests. A node that sends anything is now asked up to three times.

**Cost.** Each poll dials every member, 32 at a time, and a dead one takes 8 s. With 3,000 dead members that computes to 13 minutes for a lost page of headers or a batch of indexes. A member that claims columns falsely can end a list at a lost round; `--from-round` passes it.

**What remains.** A custodian that sends the client nothing for the timeout, and is in no new checkpoint that reaches it, counts as down. Without a connection, it looks like a dead node. Any rule that waits for it then also refuses to skip the rounds of dead custodians, which is the purpose of `--skip-lost`. The message says "lost, or its custodians are down".

A further model's review noted that a silent custodian can complete handshakes, unlike a dead one. A build that counted every connected member as up was tried, and not kept:

- The expected failure passed, but `TestListSkipsALostRoundDespiteOneSlowAndTwoSilentNodes` failed. The silent nodes of both tests send the same messages, so a hung member that advertises 64 columns would block every skip.
- It did not fix the bug on real processes. With the custodians' paths at 4 or 16 kbit/s, or at 70 or 85% packet loss, 2 of 8 lists still named intact rounds as lost and exited with 0, against 3 of 8 without it. One list of each build was killed after 200 s. Such paths probably lose the connection too; that was not traced.

**Tests.** Those in `poll_test.go` fail without the poll. `TestListNamesTheRoundOfASilentCustodianAsUnreachable` shows the remainder. The first two tests above now also require the list's error.

A model tester noted by reading that the poll took a member at its connection limit for down. Its refusal now shows that it is up, which `TestCustodianAtItsConnectionLimitIsNotDown` covers.

**Closed** as a limit of the threat model. The product now [claims only what it knows](../decisions/unconfirmed-results.md).
