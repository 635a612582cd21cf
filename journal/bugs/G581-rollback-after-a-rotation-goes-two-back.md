# G581: after a key's rotation, a rollback went back two versions

**Found by** an independent test of the operator's tools (`rollback-after-a-rotation-goes-two-back`). No release has it.

**How it showed.** A password was deployed again, to seal it to a new key. `apps rollback` then ran the version before last, with a revoked password.

**Cause.** The box compared only what the secrets opened to, so it took that deploy for a repeated command.

**Fix.** It also compares the keys that they are sealed to.

**Cost.** A command that is repeated across a change of `secret-key` counts as two.

**Test.** `SecretKeysTest.andAreSealedToTheSameKey`.
