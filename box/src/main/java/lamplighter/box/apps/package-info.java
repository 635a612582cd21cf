/**
 * The sockets behind {@link lamplighter.apps}: requests from edges, connections to apps, and the state
 * API. All of it runs on the box's one traffic thread.
 */
package lamplighter.box.apps;
