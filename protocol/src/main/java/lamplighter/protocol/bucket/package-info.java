/** The bucket as the protocol sees it: four calls, their outcomes, and how it has treated this node lately. */
package lamplighter.protocol.bucket;
