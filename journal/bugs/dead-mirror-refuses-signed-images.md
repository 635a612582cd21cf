# A dead mirror kept signed images from starting

**Found by** an independent test of clients and connectors (`dead-mirror-refuses-signed-images`, also with `HANG=1`).

**How it showed.** The policy wanted signatures, the registry was well, and a box died. With a silent mirror its app was served after 148 s. With one that hung, the app was still dark after 310 s.

**Cause.** skopeo walked the mirrors again, with no timeout for each, and was killed after two minutes.

**Fix.** skopeo is shown only the endpoint that has just answered the box. If that refuses, as a mirror without the signatures does, the endpoints after it are asked. skopeo knows the image by an alias, so no entry of `registries.conf.d` can bring the mirrors back.

**Tried first.** An entry whose prefix has the digest, so that it is the longest. skopeo 1.9.3 looks entries up by the name alone, and went to the registry.

**Cost.** One more request for the manifest, if there is a mirror and the fetch has had nothing else to ask for. A dead mirror still costs a fetch one wasted try, as it does without signatures.

**Test.** `SignaturesTest.skopeoIsNotSentToAMirrorThatFails` and `theRegistryHasTheSignatureThatItsMirrorLacks`.
Both pass on the old code too, whose skopeo read the machine's `registries.conf` and not the test's. `theSignatureIsCheckedAtTheMirrorWhileTheRegistryIsDown` fails there.
The script's app is now served after 29 s with a silent mirror, and after 70 s with one that hangs.
