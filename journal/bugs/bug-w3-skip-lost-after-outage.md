# W3: `--skip-lost` omitted intact rounds

A model tester found this bug.

## How it showed

After a 40 s outage of the client's link, `list --skip-lost` printed 3 of 12 entries and exited with 0.

## Cause

After a failed read, the lister waited up to 30 s for any header. If the link returned in that time, it blamed the old failure on the round.

## Fix

The client records every silence of its link, and probes an idle link during such reads. A failure counts as a loss only if no silence overlapped the read or the 10 s of dial backoff before it. Otherwise the read is repeated, and after three attempts the call fails as `unavailable`. A pause of the process counts as a silence too. Repeating the read once was rejected, because a second outage would give the same wrong answer.

## Cost

A read that waits sends up to two small probes a second. A client that still reaches some node cannot tell unreachable custodians from dead ones, and the note for such a round says so.

## Test

`TestOutageOfTheClientLosesNoRoundOfAList` failed before the fix. `TestConnectedClientNamesALostRound` shows that a loss is still named.
