/** Volumes as tar archives, for the commands and the API that export and import them. */
package lamplighter.node.archive;
