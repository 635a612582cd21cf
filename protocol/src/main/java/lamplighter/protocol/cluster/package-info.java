/** What every node must agree on: the bucket's format, the settings and the timings that follow from them, and how a box describes itself. */
package lamplighter.protocol.cluster;
