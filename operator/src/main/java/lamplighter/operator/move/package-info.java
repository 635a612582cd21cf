/** {@code cluster move}: the operator's part in taking a running cluster to another bucket. */
package lamplighter.operator.move;
