# G582: a rotation of the key for secrets spoilt earlier backups

**Found by** an independent test of the operator's tools: `rotation-spoils-earlier-backups`.

**How it showed.** The key was replaced as the manual says, and the old one dropped. `restore` of an earlier backup exited 0, and every app with a secret then got 503. The secrets that did open had been overwritten.

**Cause.** The manual kept an old key only for rollbacks, and `restore` never asked which keys a backup needs.

**Fix.** Before it halts anything, `restore` compares the keys of the versions that will run with the labels in the running boxes' beats (`NeededKeys`). It refuses if they all lack one.
With no box running it cannot tell, so it goes ahead and names the keys. That is also the way to restore once a key is lost. The manual says to keep the key.

**Cost.** The backup's states are decoded once more, before the halt. One with secrets costs a listing and a read of each beat. `--lost-only` makes no such check, since it replaces only what is lost.

**Test.** `BackupTest.aRestoreTouchesNothingWhileBoxesRunThatAllLackAKeyOfItsSecrets`.
