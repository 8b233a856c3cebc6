# W28: `audit` called intact rounds lost after its own outage

A model tester found this bug.

## How it showed

After 25 s without a link, `audit --all-rounds` reported about 100 of 120 intact rounds as lost.

## Cause

One timeout counted as a loss. Members failed their checks in the same way.

## Fix

The checks of members and rounds use the link monitor that W3 introduced. One that fails during an outage is repeated. If the link stays down for 30 s more, or three attempts are interrupted, the audit ends with an error and no report.

## Cost

An audit sends small probes while it waits.

## Test

`TestOutageOfTheAuditorFailsNoRoundOrMember` failed before the fix.
