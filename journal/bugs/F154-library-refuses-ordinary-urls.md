# F154: an embedded app refused URLs such as `?q=a|b`

**Found by** reading, and shown on real processes.

**Cause.** The JDK's server reads a target as a `java.net.URI`. That refuses characters which browsers send as they are, and takes the start of `//a/b` for a host.

**Fix.** For the library's apps the box percent-encodes those characters, and puts a host before two slashes. Path and query decode to what was sent.

**Test.** `LibraryIT.anAppGetsEveryTargetThatBrowsersSend`.

**Cost.** Two scans of each target; not measured.
