# The checks of the fixes after 754bae65

Models wrote the fixes, and other models tested them on real processes. All runs shared one machine with 32 cores, at a load average of 90 to 200.

## Reproducers

| Cases | Commit | Result |
|---|---|---|
| The 83 of the worst bugs | 8772598e | All pass. The case of L720, which needs an emulator, passed when it was fixed. |
| The 134 of earlier releases | a6f51a0c | 133 pass. In W23, a member's writes waited for 12 s under `strace`, which printed errors of its own. It passed at 8772598e. |

L16's case passes because the command now refuses while the cut-off publisher is not named. With that name, the entry still leaves the list, so L16 stays open.

[`reproducers.patch`](../reproducers.patch) adapts ten scripts; `patch -p1` applies it in a copy of their parent directory. A model that did not write a change has reviewed each.

| Change | Reason |
|---|---|
| Six scripts send a token with an alt-DA put. | Every put needs one (S220). |
| `a18_b17_stale_side.py` follows the cursor to the empty page. | A short page delivers the proven entries, and is not the end of a list (W707). It no longer flags such a page. |
| `known_items.py` names the cut-off publisher as lost in case a25. | The replacement refuses otherwise. The case still shows W720. |
| Two load scripts skip the event named `cursor`. | P719 |

## What the testers found

Three testers started with 754bae65, and seven more attacked the fixes.

| Subject | New bugs of 754bae65, or incomplete fixes | Regressions | Still open |
|---|---|---|---|
| Core | W738, W739, P731 | | |
| Clients | P729, P732, W740; voters forgot their lease at a restart | Alt-DA's 404 for `//get`; an early 503 of a token check; a node ignored its own vote | P732 within an entry |
| Operator's tools | L729, H727 to H730, W737, P730 | | H727 after a replacement, H730, W737 |
| Fixes of the commands | Second triggers of L705, L724 and H711 | | |
| Fixes of the archive | A false start record; truncated segments, damaged indexes and a kept `--from-round` | A forgotten entry; a truncated update | Entry bytes are not read back |
| Fixes of time and the store | An old store below a detached volume; P701 with exactly a quorum | A key expired during the wait for durability | P701 |
| Fixes of the election | A retired committee's proof; an orphan header; W702 with one restored voter | Token changes blocked an election | W702 |
| Fixes of submissions | H704 at the lower limits; S702 with random tokens | Slow batches reserved all entries | |
| Later fixes | W714 for followers | An early `cursor` event; a redirected token under `sudo` is refused | That refusal is deliberate |
| Record check | A shorter interval ended a lease early | H704 for followers that read data | |

Each repair passes the script of its find. A further tester attacked the repairs of the commands and the archive, and parts of those of the leases and of H704, but none attacked the others. The fixes of L720 and W711 were not attacked, and those of H705, W705, W715, W716, H719 and L706 were only read.

## The record check

At 282c8692, `scripts/promise-check` checked 58,092 entries in its three scenarios, and `record_history.py` 31,809 events under 8 faults. Neither found lost data, wrong bytes or a duplicate entry. Both ran on saturated cores, and none of their three violations was repeated:

- In `short-rounds`, one subscriber needed 42 s instead of 36 s, so that scenario failed.
- A list got `unavailable` while all nodes had lost power, as W707's fix intends.
- One custodian was late behind a slow link, probably as in P1.

## Speed

`colonnade-lab simulate scenarios/reference.toml --scale 1 --members 6000 --seed 701 --rounds 3`, with `kzg` and all fixes of the worst bugs, gave a p99 of 0.689, 0.687 and 0.688 s, and no violation. The limit is 0.71 s, and 754bae65 had 0.69 to 0.70 s with other seeds. The publisher sent 14.8 to 14.9 MB in each round, as before.

Of the sweep's ordinary seeds 1 to 100, seed 19 failed: a round was accepted while most custodians of only 60 columns had stored it. It fails in the same way at 754bae65, and is not traced.
