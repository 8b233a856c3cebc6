# T5: the documents contradicted each other

A model that listed the promises without reading the code found 15 contradictions. Each was resolved for the stricter statement, unless that is impossible.

| Subject | Resolution |
|---|---|
| When a submission is acknowledged | After a committed checkpoint. The help, the OpenAPI document and the Go comments said "certified". |
| `/readyz` | It ignores `data_lost`, since a node can still serve other rounds. The OpenAPI document says so now. |
| `audit` and undecided rounds | It exits with 1, and its help says so. |
| `unknown_round` | It means round 0, which is outside the parameter's range, or a contradicted reference. |
| The retry window | It stays one hour. |
| The assumptions of recovery | Those about the directory, the clock and small networks went with L4, L18 and L5. |
| Timeouts and late custody | They break the promise, and are known issues (P1 to P5). |
| Tokens and lost disks | The promise stays, and its exception is a known issue (W32). |
| Members that never start | They stop no rounds, and no longer keep custody provisional (H25). |
| The cost of probes | The manual has the one current figure. |
| The queue's limit | It applies to a namespace beyond its share, so the queue can reach twice the limit. |
| Keys that look generated | Clients now mark generated keys (W16), so every key of a caller publishes again. |
| `unavailable` after equivocation | It stays final. Accepting one of two conflicting headers would break the stricter promise. |
| Editing a network file | Only the bootstrap list may differ. |
| Clients trust no node | A range read now needs the round's certificate or the whole digest (W33). |

No test covers the wording.
