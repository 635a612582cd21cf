package lamplighter.simulator.volume;

/**
 * What an app does to its volume.
 *
 * @param blocks how many it has at most
 * @param gap the longest wait between two acts, in seconds
 * @param large the share of its objects that have some hundred kilobytes
 * @param until the true time at which it stops
 */
record Workload(int blocks, double gap, double large, long until) {
    static final Workload IDLE = new Workload(1, 1, 0, 0);
}
