# S707: The first token is trusted on first use, and three smaller holes

Partly open. A model listed it from the journal and the manual.

## Fixed: wrong clocks blocked a rotation

Two of the three bootstrap nodes that a command visits could block every update by reporting wrong clocks. If they dispute its clock, the command now asks the voters, and continues if most of them confirm it. `TestVotersOverruleBootstrapNodesThatReportWrongClocks` shows that, and that a wrong clock of the signer is still refused. A launch asks no voters, and can be repeated with those nodes out of the network file.

## Open

- Whoever has the publisher key and wins a network's first term chooses the operator's token, because a voter accepts any first entry of the token log that signs itself. Naming that key in the launch was considered and not built. Voters would have to refuse every log without such a launch, which stops the import of an earlier release's tokens, and a standby could not start the log if the first publisher is lost just after the launch. The operator's own token then fails at its first use, and `--reset-operator-token` replaces the thief's.
- After an upgrade from 0.5.0 or earlier, `registry consent` grants every offer that is already advertised. There is no earlier record to compare the offers with, and refusing one would shrink an advertised custody set.
- `uninvite NAME` misses the codes that were made after the backup of a restored roster, because only the roster links a code to a name.

`TestPublisherKeyAloneDoesNotChooseTheFirstOperatorsToken` is expected to fail. The other two have no such test.
