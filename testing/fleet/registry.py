"""Pushes images to a registry on plain HTTP. One skopeo for each of 900 images would read every base again."""

import gzip
import hashlib
import json
import urllib.parse
import urllib.request
from dataclasses import dataclass
from email.message import Message

OCI = "application/vnd.oci.image."
SHARED = "shared"


@dataclass(frozen=True)
class Layer:
    """`diff_id` is its digest once it is decompressed."""

    digest: str
    size: int
    diff_id: str


@dataclass(frozen=True)
class Registry:
    """One that asks for no login."""

    address: str

    def add_layer(self, packed: bytes) -> Layer:
        """Takes a tar file, compressed with gzip."""
        return Layer(self._upload(SHARED, packed), len(packed), _digest(gzip.decompress(packed)))

    def add_image(self, name: str, layers: list[Layer], architecture: str, config: dict[str, object]) -> str:
        """Makes a repository of that name, and returns the image's reference."""
        for layer in layers:
            self._send("POST", f"/v2/{name}/blobs/uploads/?mount={layer.digest}&from={SHARED}")
        root = {"type": "layers", "diff_ids": [layer.diff_id for layer in layers]}
        described = json.dumps({"architecture": architecture, "os": "linux", "config": config, "rootfs": root}).encode()
        manifest = {
            "schemaVersion": 2,
            "mediaType": OCI + "manifest.v1+json",
            "config": _descriptor("config.v1+json", self._upload(name, described), len(described)),
            "layers": [_descriptor("layer.v1.tar+gzip", layer.digest, layer.size) for layer in layers],
        }
        body = json.dumps(manifest).encode()
        self._send("PUT", f"/v2/{name}/manifests/latest", body, OCI + "manifest.v1+json")
        return f"{self.address}/{name}@{_digest(body)}"

    def _upload(self, name: str, blob: bytes) -> str:
        place = self._send("POST", f"/v2/{name}/blobs/uploads/")["Location"]
        digest = _digest(blob)
        self._send("PUT", f"{place}&digest={digest}", blob)
        return digest

    def _send(self, method: str, place: str, body: bytes = b"", kind: str = "application/octet-stream") -> Message:
        url = urllib.parse.urljoin(f"http://{self.address}", place)
        with urllib.request.urlopen(urllib.request.Request(url, body, {"Content-Type": kind}, method=method)) as reply:
            headers: Message = reply.headers
            return headers


def _descriptor(kind: str, digest: str, size: int) -> dict[str, object]:
    return {"mediaType": OCI + kind, "digest": digest, "size": size}


def _digest(blob: bytes) -> str:
    return "sha256:" + hashlib.sha256(blob).hexdigest()
