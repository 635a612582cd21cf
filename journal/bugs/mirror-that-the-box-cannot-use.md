# The box refused images that skopeo gets past or through a mirror

**Found by** an independent test of clients and connectors (`mirror-that-the-box-cannot-use`).

**How it showed.** A mirror's token service answered with a page, and the healthy registry was never asked. A signed image was refused while its registry was down, though a cache on loopback had it.

**Cause.** Only a refusal or silence moved a request on to the next endpoint. And skopeo was told to verify TLS by the image's name, which then held for the mirror too.

**Fix.** Every failure of an endpoint moves on to the next, unless the box's disk has failed or the caller has given up (`CallersWatch`). skopeo [is sent to one endpoint](dead-mirror-refuses-signed-images.md), and that endpoint's address decides on TLS.

**Cost.** None seen.

**Test.** `SignaturesTest.aMirrorWhoseLoginIsBrokenIsPassedOver`, and `theSignatureIsCheckedAtTheMirrorWhileTheRegistryIsDown`, whose registry's name is not on loopback.
