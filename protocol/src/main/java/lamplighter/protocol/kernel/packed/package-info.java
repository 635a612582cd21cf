/** Collections that hold millions of small records as bytes, where an object for each would take ten times the memory. */
package lamplighter.protocol.kernel.packed;
