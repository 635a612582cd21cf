/** What apps write. The guard reads it as fast as it comes, logs it up to a rate, and keeps the latest lines for those who ask. */
package lamplighter.runner.output;
