# F147: an event stream made a Node app pass for another server

**Found by** an independent test of clients. The fix of K14 brought it.

**How it showed.** A chunked upload was held back until its end, so a client that waited for each line's echo got none.

**Cause.** A first reply without `Keep-Alive` ruled Node out. Node omits that header when the app sets `Connection`, as most event streams do.

**Fix.** Only replies with neither header rule it out.

**Test.** `ProbeTest.soDoesOneAfterAReplyWhoseAppChoseItsConnectionHeader`. The script gets 5 of 5 lines back.

**Cost.** More servers get one probe at a run's first chunked upload.
