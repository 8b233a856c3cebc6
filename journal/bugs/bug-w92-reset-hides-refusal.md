# W92: `publish` reported a reset instead of the publisher's answer

**Found by** a model tester on real processes (`publish_resets.py`). A proxy reset the connection while an equal submission ran, and 7 of 8 calls failed with "connection reset".

**Cause.** The resend of [W73](bug-w73-connection-timeout-ends-publish.md) discarded its own error. That hid `taken_by_retry`, after which the call submits again.

**Fix.** A refusal of the resend is returned.

**Test.** `TestRefusalAfterAResetIsReturned` fails without the fix.
