/** Pure functions from a roster to who should do what: heirs, wardens, and whose turn it is to shut down. */
package lamplighter.protocol.placement;
