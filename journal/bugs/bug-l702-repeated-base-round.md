# L702: repeating a `--base-round` command discarded what was acknowledged since

**Found by** a model that tested the operator's tools. It killed `network update --rotate-publisher-key --base-round N --yes` after the update had taken effect, published three entries, and repeated the command as the manual says. All three entries left `list`.

**Cause.** The command never compared its base with those of earlier updates. `--replace-committee --base-round N`, `--base-round none` and `--discard-tokens` had the same flaw.

**Fix.** `resolveRepetition` looks for the newest update with the same base, or with a token discard. If that is the result of the same flags, and no other base, suspension or launch follows it, the command only sends it again. Otherwise it refuses. `--reapply VERSION` names the update and applies its base again. After that the newest match has another version, so this command can be repeated too.

**Rejected.** A marker file for an unfinished command cannot tell a lost terminal from a finished command. Naming the last round to give up fails because empty rounds are committed every interval.

**Cost.** A second, intended use of the same base needs one more flag. Updates have the new key `is_base_chosen`.

**Test.** `TestRepeatedBaseKeepsWhatWasAcknowledgedSince`.
