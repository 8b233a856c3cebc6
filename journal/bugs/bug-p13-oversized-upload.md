# P13: an oversized upload reported a connection reset

A model tester found this bug.

## How it showed

21 of 42 oversized `publish` commands reported a reset instead of `too_large`.

## Cause

The client announced no length, so the refusal came during the upload. The server then closed a socket with unread data at once, and the reset overtook the client's read of the response.

## Fix

The client announces the length of a file of 1 MiB or more, which is then refused before the upload. For pipes and other clients, the server closes its sending side and waits a second before it resets the connection. A proxy's 413 without JSON is reported as `too_large` too.

## Cost

Bytes that are appended to such a file during its upload are not published.

## Test

`TestRefusalDuringAnUploadReachesTheClient`, `TestSizeLimitOfAProxyIsARefusal` and `TestLargeFileAnnouncesItsLength` failed before the fix.
