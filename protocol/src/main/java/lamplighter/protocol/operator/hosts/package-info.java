/**
 * Changes to the catalog: adding, moving and removing hostnames, deleting apps, and forgetting old tombstones.
 * {@link lamplighter.protocol.operator.hosts.HostChanges} is the way in. Every change is safe beside others, and safe
 * to interrupt and repeat.
 */
package lamplighter.protocol.operator.hosts;
