# An app that logs and sends metrics was excused though it never waited

An independent test of the changes to volumes found it, with `hung-app-that-logs-is-not-restarted` and `logging-app-outlasts-its-boxs-stop`. 0.7.0 did not have it.

**How it showed.** One thread appended to a log and sent a UDP metric 50 times a second. With `--hang-timeout=10s`, the hung app was dark for 123 s. With a `stop-timeout` of 10 s, its box took 117 s to stop.

**Cause.** Any held packet [counted as a wait](../waiting-for-volumes.md), and some packet was always held. Only the bound on bytes ended that, after 2,048 saves for each GiB of quota.

**Fix.** It has two parts.

- The keeper judges held packets itself, and the agent tells it whether a reply or a commit is held too. A small UDP datagram is no wait, unless it goes to the port of DNS or QUIC. More than 64 held packets are a wait, since a full socket blocks its sender, as in an outage.
- The hang detector counts held output for only 200 saves, whatever the quota. An outage is one save. Calls on files count as before.

The hung app now served again after 11 s, and the box stopped in 16 s.

**Not chosen.** A fixed number of saves for a stop would kill an app that saves through many calls to a database. So would the rule that a thread which goes on writing is not waiting, if that thread is a logger and another one waits.

**Cost.** A server that answers nothing at all, while one request makes over 200 saves in turn, is called hung a `--hang-timeout` later. A wait for an answer over UDP on another port is the app's own time.
A sender over TCP [was dealt with later](sender-over-tcp-outlasts-its-stop.md).

**Tests.** `HeldPacketsTest`, and in `VolumeWaitTest`, `aHungRunWhoseOutputIsAlwaysHeldIsEndedWhateverItsQuota` and `theKeeperHearsWhenMoreThanPacketsComeToWaitForASave`.
