# F102: a credential helper got `HTTPS_PROXY=****`

**Found by** an independent test of connectors. A box with real apps never joined.

**Cause.** Secrets are hidden from `/proc` by overwriting them in place, and that is also the environment that the SDK's child inherits.

**Fix.** After it is overwritten, the proxy is set again, in memory that `/proc` does not show. Every other child of the agent is given an environment of its own.

**Test.** `AgentSurroundingsIT.aCredentialHelperGetsTheProxyThatAppsCannotRead` fails on 0.4.0. The first case and its control pass.

**Cost.** Under `--allow-shared-user`, apps can read the proxy from the helper while it runs.
