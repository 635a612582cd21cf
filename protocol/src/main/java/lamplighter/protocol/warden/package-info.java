/**
 * A warden's period of duty: it drives failure detection, and writes what follows from it into the roster, with the heirs.
 * Wardens hold no authority. Any box may do this work, and every write is conditional.
 */
package lamplighter.protocol.warden;
