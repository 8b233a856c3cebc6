# W53: `token create` succeeded with an empty token

A model tester found this bug.

## How it showed

Behind a proxy that answers HTTP with a 301 to HTTPS, the command exited with 0, printed an empty line and created nothing.

## Cause

net/http repeats such a request as a GET, and the list of tokens decoded as an empty reply.

## Fix

The API client refuses a redirect that changes the method, and names its target.

## Cost

None.

## Test

`TestClientFollowsOnlyRedirectsThatKeepTheMethod` failed before the fix.
