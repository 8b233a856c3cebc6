# L30: a node that returned after a launch retracted all later entries

**Found by** a model tester, on real processes.

**How it showed.** All nodes but one were restored, and the operator confirmed the launch. When the absent member or standby started, the rounds that were given up returned to `list`, and every entry since the launch left it. With a standby, publishing stopped too, and the prompt had named no absent node.

**Cause.** The launch continued the term counter of the backups. After two elections since the backup, the absent node had a higher term, so its header and checkpoint won the next election.

**Fix.** The term of a confirmed launch adds 2^20 to the counter, and raises it to at least the Unix time in microseconds. A fixed step alone would fail when a second launch starts from the same backup, and the clock alone when it is behind.
The prompt also names the publishers that are not connected. The model has a restore with a launch: it is safe if later terms exceed the lost ones, and finds the retraction otherwise. It assumes that a checkpoint of the lost terms is reported together with its header.

**Cost.** Term counters have 16 digits after a launch. No format changed.

**Limits.** If the backups also lack an earlier launch, the publisher's clock must be later than it was at that launch. Nothing else on the running nodes can order the two.
An absent node with an update that the operator's directory lacks still has higher terms; see [L27](bug-l27-launch-without-updates.md).

**Tests.** `TestNodeThatReturnsAfterALaunchRetractsNoLaterDecision` fails without the fix, and without the clock. The tester's three variants pass.
