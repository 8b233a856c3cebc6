# P726: Many readers of one column delay its custodians

Open. A model found it in the simulator, with `colonnade-lab simulate scenarios/links/hot-column.toml --seed 1799577006`.

400 readers of one column double the 99th percentile of the time to acceptance, and reads from its custodian time out.

## Cause

This run was not traced. [An earlier trace](../decisions/busy-links.md) of the scenario found that the custodians spend their links on handshakes that they refuse, and that the scenario's scale exaggerates this.

## Test

It has no test, because it is known from one seed only.
