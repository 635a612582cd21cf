/**
 * A box's agent in the protocol: one incarnation after another, each with its beats, lease, holdings and links to the edges.
 */
package lamplighter.protocol.box;
