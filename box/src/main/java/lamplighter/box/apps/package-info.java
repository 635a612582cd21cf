/**
 * Requests on their way to apps: the gate, waking and sleeping, handovers, and the state API. All of it runs on the
 * box's one traffic thread, which is never the protocol thread, so no load here can delay a beat.
 */
package lamplighter.box.apps;
