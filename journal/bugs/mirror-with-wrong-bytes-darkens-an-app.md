# A mirror that sent wrong bytes kept apps dark

**Found by** an independent test of images (`mirror-with-wrong-bytes-darkens-an-app`).

**How it showed.** A mirror answered 200 with a cut layer, or with a page of its own. Visitors got `app-failed` and creations got 422, while the sound registry behind it got no request.

**Cause.** Any whole 2xx made an endpoint the one to ask first. Digests were checked later, by code that knew nothing of endpoints, and each new try began at the mirror.

**Fix.** While another endpoint is left, `Repository` checks what came: its digest, or for a tag that it parses as a manifest. Wrong bytes are deleted, and the next endpoint is asked. If the download had gone on from bytes that were there before, each endpoint is then asked for all of it. A file that has grown too long is deleted too.

**The first fix had two holes,** which another independent test found (`damaged-mirror-still-darkens-an-app`). It only looked for a word in a tag's manifest, so a cut one passed.
And a mirror that sent a wrong start and closed was asked first again after each mixed file had failed, with no pause: 1,138 requests to the registry in 65 s.

**Cost.** What comes from a mirror is hashed twice, by one more run of `openssl` for each file. Without mirrors nothing changes.

**Test.** `SignaturesTest.aMirrorThatSendsWrongBytesIsPassedOver`, and the two after it.
