# K14: a chunked upload reached the app as an empty body

**Found by** `bench/servers/compare.py`.

**How it showed.** Python's server and uWSGI answered 200 to a chunked upload of over 32 KiB, having read nothing.

**Cause.** They read only as much as `Content-Length` says, and the box streamed chunks.

**Fix.** The box gathers the body, beyond 32 KiB in a nameless temporary file, and states its length. It does so once the app is awake, and then goes through every check
again, since the run may have ended meanwhile and its port passed to another. The files share a bound by app; beyond it the upload is refused unseen.
Bodies stream only to the library, and to a run that answers [the box's probe](../one-connection-per-request.md) as Node's server does.

**Other options.** Gathering for every app would end streamed uploads for all. A chunked reply or an answer to `Expect` proves nothing: gunicorn gives both, and Django behind it reads no chunks. Noticing afterwards is too late, since the app has acted on the empty body.

**Test.** `ChunkedUploadTest` and `ProbeTest.aPromiseAloneGetsNoChunks`. In the case, 10 of 10 uploads arrived whole.

**Cost.** Other servers that can read chunks, such as Go's, get such an upload only once it has ended and may first get one `OPTIONS *`. One app's chunked uploads are limited to 2 GiB at a time.
A refusal after the box has asked for the body goes to the client, as the edge has no copy. The time was not measured.

**Two regressions,** found by an independent test of the first fix. It knew Node by the headers of an earlier reply, so the upload that woke an app was withheld, and a duplex exchange hung
(`ProbeTest.theUploadThatWakesSuchAnAppStreams`). And it measured the disk once, so one full moment refused uploads for good; each write looks at it.
