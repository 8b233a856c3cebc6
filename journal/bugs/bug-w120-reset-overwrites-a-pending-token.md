# W120: a second reset overwrote the pending token of the first

Two `network update --reset-operator-token` commands share a directory, and the second is refused. It had already replaced `operator-token.next`, so the first reported a token that the network does not know. The token of an interrupted command was lost in the same way. Found by reading.

Each command now has a pending file of its own. `TestAnotherResetCommandDoesNotReplaceAPendingToken` fails without that.
