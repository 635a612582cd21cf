/**
 * Every decision about leases, slots and routes, with no I/O of its own. A state machine is handed a
 * {@link Context}, which holds its clock, its randomness and the bucket, and runs on that context's one thread. So the
 * simulator runs these very classes, and one seed gives one trace. The rules that comments cite by number are in
 * protocol/README.md.
 */
package lamplighter.protocol;
