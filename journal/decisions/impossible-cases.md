# The eleven "impossible" bugs: a check of each argument

A study of the open bugs of a6211bf argued that no design can fix eleven of them, and gave a "safest behavior" for each.
A model tester who wrote neither checked each argument against the code of a6211bf, the `bug-*.md` files and the promises.
Everything below was **read**; nothing was run. For each bug, it asked:

1. Do the two histories give the deciding node the same inputs, and does a promise require it to proceed in the harmless one? If it may wait, the bug is fixable.
2. Does the argument cover every trigger in the README's row?
3. Is the proposed behavior the safest, and is it sufficient?

| Bug | Argument | Safest behavior | What to build |
|---|---|---|---|
| W4 | Holds for snapshots. **Fails** for backups of an earlier release, and partly for a directory left by a move. | Holds | A vote without `StateID` does not count as intact. |
| W26 | Holds beyond the overlap. **Fails** for one snapshot, and for a rise by `group_count`. | **Insufficient** | A wider overlap in the samples too, and the same wait for configured rises. |
| W27 | Holds | Holds, and exists | Nothing |
| W79 | Holds for a launch and for snapshots. **Fails** for staggered backups. | Needs one more condition | Count only voters that have checked their directory. |
| L16 | Holds | Holds, but the loss grows with the redesigns | Name all that a replacement can lose. |
| S12 | Holds | Holds, if the number is a lower bound | The number in the text, the JSON and the Go result. |
| S18 | Holds offline. Online, the client can know that it is unconfirmed. | **Insufficient** | Report a poll without a majority. |
| W31 | Holds | Holds, with three levels | Claimed, spot-checked and fully read. |
| W98 | Holds | Insufficient with `--follow` | A line in the JSON output. |
| W6 | Holds for a lost disk. **Fails** for a lost header. | **Insufficient** | The import awaits every publisher's table. |
| W34 | The histories are equal, but **the publisher may wait**. | **Not the safest** | Replace the one-minute timeout by the operator's confirmation. |

## W4: restored voters

**Snapshots: holds.** The disks and messages equal those of a power cut after which the informed voters died, and that network must continue. The tolerance is the overlap of the quorums.

**Backups of an earlier release: fails.** `readVote` sees that the vote has no `StateID`, and counts it as intact. Its twin history is not an ordinary restart but the first start after an upgrade. That now happens once, with all nodes stopped and the operator present, so the election may wait.
*Fix:* such a vote is not intact until its next grant, also across restarts. An election that rests on such votes needs an answer from every registered voter, or `network launch`. A backup that is restored months after the upgrade is then harmless.

**A directory left by a move: fails in part.** The voter cannot tell, but others could. The moved copy was readmitted by a poll of half of the voters, and nobody records that. If voters stored an incarnation number for each readmitted voter, any one of them would expose the old directory. Only the case in which every answering node missed the readmission is impossible.
That mechanism is large for a fault that needs an operator to start a directory that the procedure says to delete. If it is not built, the threat model must list it as an assumption ("an identity never returns to a directory that it has left"), not as an impossibility.

## W26: acceptance with an old custody set

**Holds** if every reachable holder of the rise was rolled back. The README's trigger, one voter from a snapshot, is a choice of overlap, as the study admits.

**The proposed behavior is insufficient**, because the voters are only one of two ways out of the wait. `recordCheck.checkCompletion` also ends it after a bare majority of a sample, and `riseCheck` needs a bare majority of the same sample. One rolled-back member in that overlap still confirms the old set, and the voters are never asked.
*Fix:* a rise needs an election quorum of the voters **and** over three fifths of each sample, without counting the member itself.

**A trigger that is not covered.** `applyOffer` waits only for a rise through the API. A rise by `group_count` is advertised once it is on the member's own disk, and `config.toml` is in the data directory, so a snapshot rolls both back. No other node needs to be restored. The README's "last custody rise" includes this case.
*Fix:* set `HistoryBeforeRise` for a configured rise too. A rise by stake needs no wait once a quorum stores each registry.

## W27: an isolated snapshot shows the old set

**Holds.** Promise 3 prescribes exactly this: the set from the first reply, marked as provisional. `is_custody_provisional` lasts until the record check ends, and `not_custodied` is withheld until then. `null` would break promise 3 at every intact restart.

## W79: a lost majority confirms the smaller set

| Trigger | Result |
|---|---|
| A confirmed launch | Holds. The launch prompt should say that custody rises which only absent nodes know are given up. |
| Peers from snapshots | Holds, as for W4. |
| Peers of 81e0f60 | Gone with the protocol version. |
| Staggered backups | Fails, as the study admits. Round timing is no evidence. |

The proposed quorum of readmitted voters needs one more condition. Readmission gives a voter the checkpoint, not the directory, so a readmitted voter may still lack the record.
*Fix:* count a voter only if it is intact, or was readmitted and has since checked its directory (`hasCheckedDirectory`).

## L16: a replacement during a partition

**Holds.** The small side gets the same messages in both histories, and a network with a dead majority must be able to continue. Requiring the names is the safest behavior.

The redesigns make the loss larger. What only the cut-off side committed now includes token revocations and reserved configuration and registry versions.
The prompt and the threat model must name those, and tell the operator to repeat revocations and changes that were made since the partition began.

## S12: a false signer in a small committee

**Holds**, for a standby too: every member chooses its own custody count, so a standby's identity is worth one hostile voter. A stricter rule refuses honest certificates while half of the members are down.

The printed tolerance must be a **lower** bound. Removing the largest signers greedily gives an upper bound. A sound one is the number of signers of the 64th most signed column, minus one.
Programs need it too, so it belongs in `--json` and in the Go result. Once members verify receipts instead of witnesses, the same limit applies to acceptance, and the threat model must say so.

## S18: a client without the rotation

**Holds offline**, and a client that reaches only stale nodes cannot know of the rotation. But it does know that it reached few nodes, and hides that:

- `ConfirmConfiguration` succeeds with no answer at all, and counts one answer as a confirmation.
- `verify` omits its note after one answer from a node that supplies a directory, or after three otherwise.
- The sample is drawn from the records that those nodes supplied, so stale or hostile nodes choose the denominator.

**Printing the version is insufficient**, because the user does not know the right one.
*Fix:* draw the sample from the signed registry's members. Unless most of it answers, `verify`, `list`, `sample` and `certificate` say that the configuration is unconfirmed, with the version and the counts. The Go results carry the same flag.

## W31: unnoticed damage

**Holds.** Damage can follow any read, so no audit is certain, whatever it costs.

Two levels are too few. `--all-rounds` reads as little as one cell of a round, and found 47 of 100 lost rounds, yet prints "none of N is lost".
*Fix:* count rounds as claimed, spot-checked (k cells miss a lost round with a probability of up to about 2^-k) or fully read, and say "none is lost" only of the last.

## W98: custodians that look dead

**Holds.** The user asked to skip, and a cut path equals a dead node.

An exit status does not reach the consumer of `--follow`, which never exits, and the notice goes only to standard error.
*Fix:* say "unreachable", exit with a distinct status, and also write a line for each skipped round into the `--json` output. The manual must say that a later list can have entries at that position.

## W6: revocations of 0c6ec55

| Trigger | Result |
|---|---|
| The former leader's disk is lost, or it is removed without being started. | Holds. No other node has the revocation. |
| Its last header is lost. | Fails. The disk exists, and the publisher only fails to identify which node to await. |

The token log as proposed would add a trigger. "The first upgraded leader imports its stored table", so a standby that wins the first election drops the revocations on the former leader's intact disk.
*Fix:* the import awaits the table of **every** registered publisher, and any revocation wins. If one is missing, customers' tokens get 503 until it arrives or the operator confirms the table; removing that publisher from the registry is not a confirmation. A revocation in a table that arrives later is still appended.
The same applies to the retry keys of 0c6ec55, which are only on the publishers' disks.

## W34: the first checkpoint omits a round

**The histories are indistinguishable, but no promise requires the publisher to proceed.** `advanceSearch` turns a minute of silence into a permanent omission of an acknowledged entry. It also takes "no certificate" from a publisher with an empty disk as evidence. Counting replies cannot replace that, because 0c6ec55 acknowledged after a timeout with a single further copy.

The journal rejected an unbounded wait because some member is always down. But the wait is needed only if the round's publisher cannot answer from an intact disk, once in a network's life, and with the operator present.
*Fix:* end the search when that publisher answers from a store that is neither new nor copied, or when every source has answered. Otherwise wait without a timeout, with the rounds and the silent nodes in `status`, until `network launch` confirms that they are given up. What remains is the assumption of L16: the operator confirms only what is true.
