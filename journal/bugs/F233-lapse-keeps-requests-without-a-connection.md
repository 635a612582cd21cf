# F233: at a lapse, requests that waited for a connection got 502

**Found by** an independent test of clients.

**How it showed.** Python's `http.server` had a full listen queue when its box lost the bucket. 23 of 30 POSTs got 502, and the app had read only one of them.

**Cause.** A box gave back the requests that it had not handed to an app, and held those that had reached one. A request that was handed over and had no connection yet was neither.

**Fix.** It goes back too (`AdmittedRequest.mayGoBack`), also when the apps are killed. One whose body the box has gathered stays, since its edge no longer has that.

**Test.** `OnDemandAppTest.aRequestThatStillWaitsForAConnectionAtALapseGoesBackToItsEdge`.

**Cost.** None known. Requests in the app's listen queue cannot be taken back.
