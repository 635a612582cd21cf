/** A box's slots: each is claimed, committed to and released by conditional writes on its binding (rules 9 to 11). */
package lamplighter.protocol.ownership;
