# S707: The first token is trusted on first use, and three smaller holes

Open. A model listed it from the journal and the manual.

- Whoever has the publisher key and wins a network's first term chooses the operator's token.
- After an upgrade from 0.5.0 or earlier, `registry consent` grants every offer that is already advertised.
- Two of the three bootstrap nodes that a key rotation visits can block it by reporting wrong clocks. This was only read.
- `uninvite NAME` misses the codes that were made after the backup of a restored roster.

## Cause

Unless an update names an operator's key, a voter accepts any first entry of the token log that signs itself. The launch could name that key. The consent has no earlier record to compare offers with, the check of the clock asks no voters, and only the roster links a code to a name.

## Test

`TestPublisherKeyAloneDoesNotChooseTheFirstOperatorsToken` is expected to fail. The other three have no such test.
