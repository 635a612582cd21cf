/**
 * How volumes reach containers. The guard runs the {@linkplain lamplighter.keeper keeper}, mounts volumes for runs, and carries the agent's
 * orders. {@link lamplighter.runner.volumes.KeeperLink} is the agent's end, and {@link lamplighter.runner.volumes.Volumes} the guard's.
 */
package lamplighter.runner.volumes;
