/** {@code lamplighter backup} and {@code restore}: a running fleet's hostnames, apps, state and settings, outside its bucket. */
package lamplighter.operator.backup;
