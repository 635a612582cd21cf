# An app on its box's image got no volume

**Found by** an independent test of containers (`box-image-gets-no-volume`).

**How it showed.** `--app-image` declared `VOLUME /data`. Two apps that named no image lost a confirmed note in their first sleep.

**Cause.** Folders were read only when a command named an image, or deployed.

**Fix.** Before each start of a version that names no image, the box compares its image's folders with the version's, and stores any new ones first. An app with no definition gets a record in that way. Such a version starts early only if the heir's image adds no folder. A deletion now looks for a volume even if the app's row says that it has no definition.

**Cost.** No request while the folders are unchanged. Deleting an app with no definition reads its state once.

**Test.** `VolumeFoldersIT.anAppWithNoDefinitionKeepsTheFoldersOfItsBoxsImage` and `VolumeKeysTest.anAppWithNoDefinitionGetsTheFoldersOfItsBoxsImage`.
