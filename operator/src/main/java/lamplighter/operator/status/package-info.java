/**
 * Reports that only read: who serves each hostname, or why nobody does, and how each box stands.
 */
package lamplighter.operator.status;
