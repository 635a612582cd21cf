/** What operators do with an app's volume: look at it, take snapshots, copy it out, and put another version in its place. */
package lamplighter.operator.volumes;
