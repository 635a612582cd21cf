/**
 * Copies of volumes' objects on the box's disk. Objects never change and every page is checked as it is read, so the cache needs no
 * {@code fsync} and no recovery. Any of it may vanish or be damaged at any moment, which costs only a get.
 */
package lamplighter.keeper.cache;
