# H17: a submission waited without limit for a silent publisher

A model tester found this bug.

## How it showed

`publish` and `POST /put` still waited 200 s after the publisher was paused. After a firewall had dropped an idle connection, `POST /put` took 938 s.

## Cause

The client watched only for a successor, and a paused process's kernel keeps its connections open. TCP keep-alive does not apply while data is unacknowledged.

## Fix

During every submission, the client asks the publisher for its state each 10 s unless the upload has advanced. After `FailoverTimeout` with neither, it fails with `ErrNoActivePublisher`. The default HTTP client ends a dead connection after 30 s, by keep-alive probes and on Linux by `TCP_USER_TIMEOUT`.

## Cost

A waiting submission sends one small request in 10 s. [W73](bug-w73-connection-timeout-ends-publish.md) has since changed the default client and its timeout. On other systems than Linux, unacknowledged data has the system's own limit.

## Test

`TestSubmitEndsAMinuteAfterThePublisherPauses` failed before the fix. `TestUploadThatSaturatesTheLinkIsNotTakenForAPause` and `TestUploadConnectionLimitsRetransmission` cover the rest.
