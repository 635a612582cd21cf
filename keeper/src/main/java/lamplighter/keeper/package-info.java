/**
 * The keeper: one process on each box that serves all its volumes through FUSE. Each volume has a thread of its own ({@code loop}), on
 * which the kernel's calls ({@code fuse}) change a tree in memory ({@link lamplighter.volume.tree}), whose objects are read through the disk ({@code cache})
 * and saved by {@link lamplighter.volume.Volume}. The run's {@code packets} wait there too.
 *
 * <h2>Control</h2>
 *
 * Start {@code lamplighter keeper --cache FOLDER} as root, with the bucket's options. It reads {@link
 * lamplighter.keeper.ToKeeper} on standard input and writes {@link lamplighter.keeper.FromKeeper} on standard output, as a {@link
 * lamplighter.node.MessagePipe}. When its input ends it exits at once and saves nothing, so every call on its mounts fails.
 *
 * <pre>
 * order      answer                   meaning
 * Lease                               No head is written after this time. Until the first, none is.
 * Load       Loaded                   Reads the head and the index, and fetches what is hot. It writes nothing, so a standby may.
 * Open       Opened                   Shuts out earlier owners. Send it right after Load, and the two overlap.
 * Mount      Mounted or NotMounted    Fills new folders from the image, and mounts the volume in a run's namespace.
 * Save       Saved                    Writes mapped stores back, and saves at least that many changes. All who ask meanwhile share the next put.
 * Hold                                Begins or ends a hold, in which the volume may be opened, but is neither saved nor edited.
 * Edit       Edited, or Ended         Takes a snapshot; or closes the volume, and puts another version in its place.
 * Unmount    Unmounted, then Saved    Fails all calls on the mount, and saves. The volume stays open, and is cleaned.
 * Close      Ended, as CLOSED         Unmounts, saves for the last time, and forgets the volume.
 * Abandon    Ended, as ABANDONED      The same at once, with no save. It ends any wait for the bucket.
 * Ask        Status                   Says what it holds.
 * Ping       Alive                    Send one a second. Silence means that the keeper or a volume's thread hangs.
 * Moved                               Names the cluster's new bucket.
 * Erase                               Deletes a volume's cached objects.
 * </pre>
 *
 * The sender picks a new handle for each {@code Load}. {@code Ended} may come at any time, answers every open order, and is the last word
 * on that handle. By then the mount is dead, and its run must be ended.
 *
 * <h2>What the sender must do</h2>
 *
 * <ul>
 *   <li><b>Record marks.</b> Record the mark of the first {@code Opened} before the app runs, and the last one at each sleep, and pass
 *       the latest as the floor. Otherwise a volume whose head is lost would start empty.
 *   <li><b>Hold output.</b> Map the volume's {@link lamplighter.keeper.Counters}. Once a reply is in hand, read {@code nextWriteBack}. If that is not zero, send
 *       {@code Save} and wait until {@code writtenBack} has reached it. Then read {@code written}. If {@code
 *       saved} is lower, send {@code Save} and wait for a {@code Saved} that covers it. Then check the lease. The keeper holds packets
 *       itself, and says {@code Wanted} when they need a {@code Save}. If it dies, its counters let nothing pass: end its runs.
 *   <li><b>Seal off early runs.</b> Hold the volume until the run is adopted, and abandon it if the run is lost. Its mount works, but
 *       saves nothing, and its writes stall after 16 MiB. If the opening finds the volume changed, it ends as {@code OUTDATED}: kill the
 *       run, and load the volume again.
 *   <li><b>Unmount once the run is gone.</b> A killed process still writes its mapped pages back. One that waits for the keeper can be
 *       neither frozen nor killed until it is answered, so after a kill have its waiting reads failed.
 *   <li><b>Own the mount point.</b> Mount before the runtime starts, in a namespace that ends with the run. The keeper leaves a dead mount
 *       there. The folder {@code /data} is then {@code PATH/data}, and no part of that is a link. Bind those, and never show the app {@code
 *       PATH} itself.
 * </ul>
 *
 * A volume that stays open through a sleep is mounted again with no request to the bucket. It keeps its tree in memory meanwhile, and
 * {@code Status} says how much that takes.
 *
 * <h2>Unlike a local disk</h2>
 *
 * There are no devices, extended attributes, ioctls or effective set-user-id bits, and reading moves no access time. {@code fsync} returns
 * at once, since output waits in its place, for lazy files too. The kernel may split one {@code write} at a page's end, and
 * a head can fall between the parts, as a SIGKILL can. {@code SEEK_HOLE} finds no hole, so {@code cp} fills a sparse file's holes.
 */
package lamplighter.keeper;
