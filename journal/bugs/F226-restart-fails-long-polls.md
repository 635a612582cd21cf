# F226: `apps restart` failed long polls under the advised `--drain-timeout`

**Found by** an independent test of the fix of [F177](F177-requests-outlast-the-hold.md). 0.4.0 does it too.

**How it showed.** With polls of 50 s and `--drain-timeout 55s`, a restart gave 504 to 19 and 20 of 53.

**Cause.** In a long drain a box keeps a request for up to 20 s. A move then gives it back, but a restart passed it on to the next run. The edge could not know, and counted the wait towards its 60 s for a reply.

**Fix.** In such a drain, a request that was kept always goes back to its edge, which sends it again and starts that time anew. Under the default, a box keeps one for only half a second.

**Test.** `QuietMomentTest.whatWaitedOutSuchADrainGoesBackSoThatItsEdgeAwaitsTheReplyAnew`. Without the fix the request went to the app, and the test waited for it for good; that wait has a bound now.

**Cost.** One more round trip for each such request. By reading, a 0.4.0 edge refuses one that has by then waited over 45 s, where it might have been served.
