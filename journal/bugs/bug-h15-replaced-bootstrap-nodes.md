# H15: a running client depended on its bootstrap nodes

A model tester found this bug.

## How it showed

`alt-da` answered every read with 503 once its bootstrap nodes had stopped, although it had read from other members.

## Cause

Successful reads never download the directory, and only bootstrap nodes were asked for headers without it. Updates were requested only on new connections.

## Fix

The hinted members are sources of headers and of the directory too. Both are signed, and a proof of expiry still needs the directory. A client also asks three peers that it hears from for updates, once a minute.

## Cost

Three small requests a minute. A client that has never read knows only its network file.

## Test

`TestClientOutlivesItsBootstrapNodes` and `TestConnectedClientLearnsOfAnUpdate` failed before the fix.
