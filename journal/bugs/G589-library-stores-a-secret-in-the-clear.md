# G589: a library box stored an app's secret in the clear

**Found by** an independent test of clients (`library-puts-a-secret-in-the-bucket`). 0.6.0 has it too.

**How it showed.** `open` called JDBC with a URL for which there was no driver, and the exception quoted it. The password reached the bucket, a backup, the log, `apps show` and `/v1/fleet`.

**Cause.** The whole exception became the reason for the run's end. A handler's exception was logged likewise.

**Fix.** Of an app that has secrets, the box keeps only the exception's class and stack. To strike the secrets out of the message would miss one that is quoted in part, or encoded. `prepare` is given no secrets.

**Cost.** Such an app must log its own failures to see their messages.

**Test.** `InProcessLauncherTest.whyARunEndedQuotesNothingThatAnAppWithSecretsSaid`, which fails without the fix. No test reads a handler's log. The script passes.
