# G98: an image with mixed layer types was refused

**Found by** an independent test with inputs from public reports (`reports/image-with-mixed-layer-types-is-refused`).

**How it showed.** A Docker manifest with an OCI layer did not start, nor did the reverse.

**Cause.** skopeo could not convert the first, and umoci could not read the second.

**Fix.** The box [fetches with curl](../shared-layers.md) and reads no label: a layer's first bytes tell how it is compressed. Where `policy.json` asks for
a signature, skopeo still judges the image, and so still refuses such a manifest. The manual says so.

**The first fix** had skopeo copy without converting, and showed the tools the same blobs under OCI's labels. From a registry, skopeo 1.9.3 refuses even to read a Docker manifest
with an OCI layer. That it would copy one unconverted was a wrong guess.

`skopeo layers` refuses that manifest too. `skopeo experimental-image-proxy` opened the image and accepted a request for its layer, though the trial did not read that to its end.
A second trial read a whole layer that way, from a layout. But it did so under a policy that rejects every image, which `skopeo copy` obeyed. So in 1.9.3 the proxy would run images whose signatures are wrong;
[it checks them only since 2023](https://github.com/podman-container-tools/skopeo/pull/2029). Using it only after `copy` has refused the label was not built. That takes a second way to fetch, by an experimental protocol, chosen by the words of an error.

**Test.** `ContainerImagesIT.anImageMayMixDockersLabelsWithOcis`, and `aRegistrysDockerManifestMayHaveAnOciLayer`, which failed until 0.7.0.
