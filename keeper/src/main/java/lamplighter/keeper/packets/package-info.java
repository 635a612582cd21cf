/** Holds a container's outgoing packets until what it has written is in the bucket. */
package lamplighter.keeper.packets;
