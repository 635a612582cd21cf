# F17: a replaced JDK left two copies running

**Found by** an independent test of the operator's everyday mishaps.

**How it showed.** The JDK's folder was removed under a box with a driver. The box stayed ready, and after a later lapse the old copy ran for all 20 s watched.

**Cause.** The JDK starts each program through `jspawnhelper` in its own folder. Nothing called the driver until it was needed.

**Fix.** Agent and guard use `jdk.lang.Process.launchMechanism=FORK`, which needs no helper. Setting that property at the top of the command did not work, and the case went on failing: picocli has loaded the class that reads it by then. It is in the launcher.

For a driver that breaks in other ways, the guard calls `list` every 2 s, and the box is unwell while that has failed for 5 s. That only gives notice and moves what can be moved: a driver that cannot be run at all cannot stop its apps.

**Tests.** `DriverIT.aDriverIsStillCalledOnceTheJdkHasBeenRemoved` and `aBoxWhoseDriverCannotListSaysThatItIsUnwell`. The case and its control pass, and the box goes on serving.

**Cost.** A listing every 2 s while apps run. A fork copies the JVM's page tables; that was not measured.

## What the fix broke (F124)

An independent test of the change let `list` fail for 45 s. The unwell box stopped its healthy apps in order to hand them over, could not confirm that, and 155 reads got 503 `moving`.

Stopping them gained nothing, as no other box may have them without a listing. So while `list` keeps failing, no handover or idle timeout stops an awake app, and only sleeping slots move. The test is
`DriverIT.anAwakeAppIsNotStoppedForAMoveWhileNoListingCouldConfirmThat`.
