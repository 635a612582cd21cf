/** Calls that are pursued until the bucket gives a verdict. Every attempt goes through {@code HedgedRetry}. */
package lamplighter.protocol.calls;
