/**
 * {@code lamplighter recover}: fences every box, saves what it can of a damaged or restored bucket, and restarts the
 * fleet above every generation that was issued.
 */
package lamplighter.operator.recovery;
