# A mirror that sent wrong bytes kept apps dark

**Found by** an independent test of images (`mirror-with-wrong-bytes-darkens-an-app`).

**How it showed.** A mirror answered 200 with a cut layer, or with a page of its own. Visitors got `app-failed` and creations got 422, while the sound registry behind it got no request.

**Cause.** Any whole 2xx made an endpoint the one to ask first. Digests were checked later, by code that knew nothing of endpoints, and each new try began at the mirror.

**Fix.** While another endpoint is left, `Repository` checks what came: its digest, or for a tag that it looks like a manifest. Wrong bytes are deleted, and the next endpoint is asked. If the download had gone on from bytes that were there before, the same endpoint is first asked for all of it. A file that has grown too long is deleted too.

**Cost.** What comes from a mirror is hashed twice, by one more run of `openssl` for each file. Without mirrors nothing changes.

**Test.** `SignaturesTest.aMirrorThatSendsWrongBytesIsPassedOver`.
