# Sharing layers: folders or EROFS, and which fetcher

## The problem

0.6.1 had skopeo copy each image into an empty folder, and umoci unpack all of it. An independent test of failover let a box die whose apps
differed by one file. Their heir already ran the same base, and fetched it 16 more times: the apps were dark for 82 to 92 s. With no download
at all, eight Express apps were dark for 52 to 71 s, since each unpacking took 4.8 s of CPU.

**The machine was shared, at loads of 25 to 110 on 32 cores.** Trust the CPU seconds, bytes and counts below more than the times.

## What changed, and what each change gains

| change | gain by itself |
|---|---|
| A layer is kept by its digest, and overlayfs joins the layers | With Node-RED's base on the box, a new image costs 0.05 s of CPU from a layout and 0.11 s from a registry. Unpacking it whole costs 3.2 s. |
| tar in place of umoci | A base that is new to the box costs half: 1.5 to 1.8 s of CPU, and not 3.2 to 3.8. |
| `openssl dgst` in place of `sha256sum` | 0.08 s and not 0.33 for 64 MB, since Debian's coreutils do not use the CPU's instructions. |
| `zstd -d` in place of `gzip -d`, for gzip too | 1.2 s of CPU and not 1.5. It also reads zstd, xz and plain archives, so no label is needed. |
| Fetches take turns at a layer | Three images that come at once, and a later one, make one request for their base. |
| A lookup's manifest is kept for the fetch | One pull where a registry counts them, and not two. |

The cost of an image was measured over 20 in a row, with the JVM's share. Together, on the two tests above:

| | 0.6.1 | now |
|---|---|---|
| 16 apps from a registry: more downloads of the base | 16 | 0 |
| The last of them is served after | 82 to 92 s | 7 s (load 27) |
| Eight Express apps on an heir with one core are dark for | 52 to 71 s (load 79) | 9.9 to 14.2 s (load 37), at 0.66 s for each start |

The runs on the right had the round's other changes to failover too, as far as they had been made.

## Folders or EROFS

The same test had measured EROFS at 0.23 s against 4.8 s. That was to copy, hash and mount a file that was ready. But the kernel parses such a file, so a
box must build its own from the layer's archive, and **decompressing is most of the work either way.**

Both were built as a prototype, `bench/layer_formats.py` of 6fbf3d3f. It prepares a real image, mounts it with mapped owners under an overlay, and runs its
program to the first answer. Medians of three, in turn, at loads of 40 to 73:

| | CPU to prepare, s | MiB | inodes | first answer, s | with nothing cached, s | CPU to evict, s |
|---|---|---|---|---|---|---|
| Node-RED, umoci | 3.23 | 205 | 8,466 | 1.14 | 1.66 | 0.23 |
| **tar** | 1.55 | 205 | 8,466 | 1.23 | 1.63 | 0.22 |
| EROFS | 1.42 | 201 | 1 | 1.24 | 1.48 | 0.01 |
| EROFS with LZ4 | 2.01 | 103 | 1 | 1.37 | 1.46 | 0.01 |
| Datasette, umoci | 3.65 | 216 | 10,005 | 1.09 | 1.26 | 0.22 |
| **tar** | 1.85 | 216 | 10,005 | 1.06 | 1.17 | 0.19 |
| EROFS | 1.66 | 214 | 1 | 1.10 | 1.06 | 0.01 |
| EROFS with LZ4 | 2.32 | 122 | 1 | 0.92 | 1.58 | 0.01 |
| DokuWiki, umoci | 3.76 | 217 | 11,321 | 0.05 | 0.12 | 0.26 |
| **tar** | 1.63 | 217 | 11,321 | 0.05 | 0.12 | 0.26 |
| EROFS | 1.52 | 212 | 1 | 0.06 | 0.18 | 0.01 |
| EROFS with LZ4 | 1.97 | 103 | 1 | 0.09 | 0.16 | 0.01 |

Every mount took 0.3 to 0.5 ms. Decompressing and hashing Node-RED's layer alone takes 1.3 s, so tar is within a fifth of the floor for gzip with zlib.

EROFS saves 7 to 10% of the CPU, nearly all inodes, and with LZ4 half the disk. It writes one file, so no archive can lead it astray. **Folders won all the same:**

- Building from an archive needs erofs-utils 1.7. Debian 12 has 1.5, which must unpack first, and conda-forge has none. The table used Debian 13's 1.8.6.
- Before Linux 6.12 each layer needs a loop device.
- Apps share a layer's page cache only if they share its mount, so the guard would have to keep and count mounts across its own restarts. Apps that run from one folder share its inodes, and so its pages, with no such work.
- A layer that needs those below it, as described next, would need a folder anyway.

EROFS with LZ4 is the way to go if heirs' disks become the limit.

## Layers that need those below them

A layer is a change to a tree, and overlayfs is only nearly that. Unpacked alone, these come out wrong:

| the layer | alone |
|---|---|
| Has `tmp/x` and no entry for `tmp`, as `umoci insert` writes | `/tmp` loses its mode and owner |
| Has `bin/x`, where a lower `bin` is a link | The link is hidden |
| Has a hard link to a lower file | tar fails |
| Makes the root opaque | overlayfs ignores that |

0.6.1 got all of them right, so they had to stay so. One option was to apply every layer to an overlay of those below. But no tar replaces a full folder by a link while it merges one
folder with another, umoci takes twice the CPU, and a layer could be shared only above the same others.

So tar goes first, under an id that no image uses. Whatever belongs to that id afterwards had no entry. If there is such a folder, or tar fails, umoci applies the layer to the overlay, and it is kept under
a digest of all the layers up to it. For a small layer that costs 0.04 s more. A large one pays for both tools, and is fetched again above other layers.

All nine real images came out as umoci unpacks them, in types, modes, owners, times, link counts, contents and extended attributes. Each has one layer, so `UnpackingTest` makes that comparison for stacks.

Both tools run in bubblewrap, with the machine's programs read-only, the layer's folder, and no network. An unpacker in Java would have had one path and not two. But in the guard it would compute at the rank that
freezes apps, and a JVM of its own would cost more to start than a small layer does to unpack.

## The fetcher

| option | why not |
|---|---|
| `skopeo copy` into a shared folder of blobs | It copies whole images, so two at once both fetch their base. 1.9.3 refuses [mixed labels](bugs/G98-mixed-layer-types-are-refused.md), and begins a cut download again. |
| skopeo's image proxy | Experimental, and in 1.9.3 it checks no signature. |
| The JDK's client, in the guard | TLS at the guard's rank, and with no cgroup to give an orphan's fetch more than a standing one's. |
| **curl, one request at a time** | The box has to read `registries.conf`, the logins and `certs.d` itself. |

Only the last was built. Signatures stay with skopeo, which checks them only in a copy. It is shown a folder that seems to have every layer, and so fetches just the config. That was tried against Debian's registry with TLS, a client certificate,
a password, a credential helper, and images signed with GPG in both formats. No public registry could be reached, so tokens and redirects have met only the tests' own server.

A turn at a layer is for each registry, or a customer's slow server could stall a popular base for everyone. So two registries may send the same layer at once. Once it is unpacked, it serves all.

A more urgent fetch takes a turn over by killing the other's tool. A download then resumes, and an unpacking begins again. Moving the tool to another cgroup would save that second, but would not get it past a repository that hangs.
A download also hangs up while a more urgent one receives more than 320 KiB a second. Without that bar, a registry that trickles would stop all standing fetches.

## What went wrong

- **A failure's words decided an eviction.** 0.6.1 evicted one image when a tool said "no space left on device". The first draft here repeated that until it helped, so an image could have emptied the box by a file's name.
  Now the words earn only another try, and only a short disk evicts.
- **A fetch that had been overtaken cleaned up before it let go,** at the lowest CPU weight. It now leaves that until its turn is over.
- **Refusing a standing fetch after unpacking** left its layers on the disk, beyond the share. The share is now checked before the download, by compressed sizes, and so the last image may exceed it.
- **0.6.1 would have run a new image without its layers** after a rollback. New images bear a mark that it does not know, so it removes them and fetches its own.

## Upgrades, and what is left

A box of 0.6.1 fetched an image, and was restarted on this release with its registry refusing every pull. It served the app, and asked for nothing. It then fetched a second image,
and 0.6.1 served both apps from the same folder again, after fetching them anew.

The limit of 16 GiB counted bytes alone, until an image got [a limit on files](bugs/image-takes-the-memory-or-the-inodes.md) too. Layers are now shared only among [repositories that have shown them](bugs/known-digest-opens-a-private-layer.md).
