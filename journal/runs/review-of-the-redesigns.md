# Review of the fixes after the redesigns

A model that wrote none of this code read the testers' fixes against the promises, up to commit 7c6438f3. It ran only the tests of what it changed, on a loaded host, and no recorded fault run.

## Finds

| Bug | Effect | Shown on | State |
|---|---|---|---|
| [S70](../bugs/bug-s70-reset-precedes-the-reports.md) | A recovery with a reset revived a token whose revocation was confirmed. | Simulation | Fixed |
| [W160](../bugs/bug-w160-reservation-of-one-voter.md) | After the fix of L55, one voter's reservation blocked all registry commands, and the named remedy did nothing. | Processes | Fixed |

## The three gaps of the token log

| Gap | Decision |
|---|---|
| A revocation that is reported after the operator's token has changed | It could lose a confirmed revocation, which is S70. Now a quorum reports first. If most voters are restored, no term starts and no launch is offered while a known voter is silent (`TestResetWaitsForTheOnlyVoterThatWasNotRestored`). What remains is a voter that the operator has named as lost, which the threat model lists. Its report cannot be told from a forgery with the replaced token. |
| A reset before the first launch | Kept, since a new network cannot be told from a wiped one whose log revoked that token. The publisher's file gets a working token (`TestLaunchWithoutALogRevokesTheTokenOfAnEarlierReset`). The command still prints its token without a warning; the manual now explains it. |
| A `revoke default` that commits after a key rotation | Kept. The old token is revoked, and a successor that the replaced key could derive would be no safer. The manual now names the reset. Read, not run. |

## Fixes that were read without a find

- Tokens: S40 to S44, L40, W120 and H80 to H82.
- Retention: S50 to S53, W131, W132 and L45, and the age of a submission after a pause. The second change for S53 can only lower an age. Its cost is that a backdated newest header keeps the stored rounds for up to one more window.
- Receipts and custody: commits d195c744, d72111d2, d49c9cab and 1589df1c, and H92. The margin of H92 is still a time and no proof, and is one interval now.
- Versions: commits 4213dd57, e80f0adc, 5d38e6f5, 793d21c3 and a2201974. The clock check has no override, so two of the three visited bootstrap nodes can refuse a key rotation by reporting wrong clocks. A repetition draws other nodes. Read, not run.
- The fixes of the CI failures, and the generation marker of W130.

## Changed tests

Compared line by line: every change of the lab's checker since 0.5.0, the changes of the CI fixes, of S53 and of 01c38a65, the tests of 6cb45899, 4e7509b2, 38e4cc53 and 6debb8f9, the changed assertions of bf214701, e894d7f4 and fc68199b, the launch and partition tests of b5858645, and the client's tests of 4fbbe333.
Compared by test names only: e52467da, f529e787, 7c75f7a9, and the discovery tests of 4fbbe333. The change of 73fc80ee was read only in its later form. The testers' journals cover the remaining entries.

Restored:

- `TestRotationThatSnapshotsHaveLostIsSentOnlyAfterAConfirmation` never confirmed any more, so a command that always refused would have passed.
- The list whose later batch expires had lost its test with P49. It asserts a truthful `expired` now, since continuing would leave a gap. The expected failure of P49 is back too.

Weaker, and left so:

- The checker sets no deadline while the live voters cover under 64 columns, and lets a configured custody count be pending for three rounds after the launch. Both follow from the designs. A set that was shown may still never shrink.
- `TestSlowHubStaysWithoutChildrenAfterOneRetry` excludes the hubs that P70 misleads. The cause has an expected failure and a row.
- `TestCommitteeFollowsTheMembersThatAreUp` asserts a refusal, so the warning that too few acting voters are up has no test.
- The former expected failures of W31, W74, W98 and S12 assert what is reported. The limits themselves remain.

## The regression scripts

The diff of the adapted scripts was read, not run. No case is retired. The retry scripts now pass a key, as the promise defines a retry, and those of S3, S21 and W37 assert more than before.
The scripts of H13, H28 and W20 cause their faults in a new way, and that of H28 does not assert that the committee changed during the fault. On request, their author showed that all three still detect their bugs at 81e0f60. Six other adapted scripts were [not run on a program with their bugs](reproducers-after-the-redesigns.md).
