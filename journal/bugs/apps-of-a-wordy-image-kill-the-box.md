# Apps of one wordy image ran the guard out of heap

**Found by** an independent test of a greedy customer.

**How it showed.** An image's `Cmd` had 30,000 one-letter words, within the 256 KiB that a configuration may have. With about 90 small apps of it awake, the guard died of `OutOfMemoryError`, the box exited, and a neighbour lost its run.

**Cause.** Each run kept its own parsed `Image`. The limit counts bytes, but each word is a string of about 50 bytes, so a run kept 1.4 MB of the guard's 128 MiB.
By the same count, a definition's `command` of 32 KiB could keep 0.8 MB, with no image at all. The paths of 498 layers and thousands of `VOLUME`s were kept for each run too.

**Fix.** An image's command, variables, folder and groups are read from the disk as the runtime's configuration is written, and are never kept. Configurations of over 16 KiB are in use one at a time.
What a run does keep is packed into one string, and so takes as much heap as its limit counts: the definition's command and variables, in agent and guard, and the image's volumes. The layers' paths are a view of keys that all images share. No image is refused that ran before.

| option | why not |
|---|---|
| One `Image` for all runs of a digest | A customer can push 90 images that differ in one word. |
| A limit on the number of words | It refuses images, and 256 KiB for each of 500 runs is still the whole heap. |
| A larger heap | It moves the number of apps, and bounds nothing. |

**Cost.** A start reads and parses `config.json` once more. It has a few KiB as a rule. This was not timed.

**Tests.** `KeptByARunTest` weighs what an image and a definition keep. The script's 120 apps now run.
