# W741: Delayed rounds disabled a client's check of its own reach

Fixed. A model tester saw it in one of seven runs on real processes, at an interval of 0.5 s with a third of the members dead. A client that reached two members let `list --skip-lost` call intact rounds unreachable.

## Cause

A client that reaches few voters blames its own link if the network still seals. It took the network for stopped in two cases that [the bound on open rounds](../decisions/open-rounds.md) or a short interval makes ordinary:

- No header followed for three intervals. The publisher can pause for four, and at least 20 s.
- Neither the newest round nor its parent was sealed, as always when more than two are open.

`audit` had the first mistake too. It reported a lost quorum if nothing was sealed or committed within two intervals of its start.

## Fix

Both watch for five intervals, at least 25 s, and stop at the first progress. The check of the reach also counts a seal for the round that was the newest when it began.

The other rules that use a header's age were read, and need no change. An overdue header makes a reader ask more nodes. `GetLastSettledRound` can make an audit ask for a round that a member is still fetching, but no sooner than without the bound. Members compare arrivals with the headers' times, and the gateway and the archiver have no such rule of their own.

## Cost

In a real outage of most voters, `list --skip-lost` and `audit` answer later: after 25 s at a short interval, and after 60 s instead of 36 s and 24 s at the default. An audit that finds both a lost quorum and lost rounds waits twice.

After a wait in vain, a client waits again only for a header that is four such timeouts newer, because a list checks once for each lost round. A second model tester saw a follower skip five intact rounds within that time, 18 s after an outage had ended, in one of three runs. So the earlier wait no longer counts once its newest round has a seal and a successor. That cause was read, and not traced in that run.

The first fix limited the wait to a minute, which the longest backoff exceeds from an interval of 15 s on, so the bug remained there. That limit is gone, and with a longer interval an outage costs a wait of five intervals.
Its test still failed, because neither the newest round nor its parent is sealed within the wait if seals take longer than five intervals. The check now also lists up to 16 open rounds at its start, and counts a seal for any of them at its end.

## Tests

All cases of `TestClientThatReachesOneMemberLosesNoRoundWhileRoundsAreSlow` fail without the fix, and so does `TestPartialOutageOfTheAuditorIsNoLackOfMembersDuringABackoff`. `TestClientThatReachesOneMemberLosesNoRoundJustAfterAnOutage` covers the end of an outage.
