# S20: any local process could publish through alt-DA

A model tester found this bug.

## How it showed

The manual said so: the server spent the rollup's token for every caller on the host.

## Cause

The OP Stack has no option for a token, so the server checked none.

## Fix

`POST /put` needs the token as the password of basic authentication, which Go's HTTP client takes from the URL. On Linux, a caller whose socket belongs to root or to the server's user needs none, since it could read the token's file. That keeps the documented set-up working. A closed socket is listed as root's, and is therefore ignored. The password was tested with Go's HTTP client, and not with `op-batcher`.

## Cost

A batcher of another user, or on another system than Linux, needs the token in its URL. A request without a password reads the kernel's table of sockets.

## Test

[S220](bug-s220-alt-da-behind-a-proxy.md) has since removed the exception for local callers, with these tests. `TestAnotherUserNeedsTheTokenToPublish` failed before the fix. It needs root. `TestOnlyAnOpenSocketHasAnOwner` covers the closed socket.
