/**
 * Lamplighter as a library, for a Java program that wants to be a box itself. Start with
 * {@link lamplighter.box.embed.EmbeddedBox}. No other package is meant for use from outside.
 */
package lamplighter.box.embed;
