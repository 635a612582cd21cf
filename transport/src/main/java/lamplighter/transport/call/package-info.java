/**
 * An edge's calls to a box, for what is neither a visitor's request nor the box's word. Each has a connection of its own, and none
 * touches the protocol thread, so a slow or busy call delays no beat and no vouch.
 */
package lamplighter.transport.call;
