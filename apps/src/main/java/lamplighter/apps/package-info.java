/**
 * The life of the apps on one box: when each wakes, is ready, sleeps, has failed or must stop, and what becomes of its
 * requests meanwhile. It runs on the box's traffic thread, never on the protocol thread, so no load can delay a beat.
 *
 * <p>Processes and sockets lie behind {@link lamplighter.apps.AppRun},
 * {@link lamplighter.apps.AppRequest} and {@link lamplighter.apps.AppGuard}, which the
 * box and the simulator each implement.
 */
package lamplighter.apps;
