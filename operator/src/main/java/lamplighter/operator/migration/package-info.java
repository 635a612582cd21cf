/**
 * Commands about the cluster and its boxes: making it, changing its settings, and emptying a box.
 */
package lamplighter.operator.migration;
