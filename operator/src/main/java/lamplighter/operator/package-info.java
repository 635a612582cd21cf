/**
 * What every operator's command stands on. A command runs in a {@link lamplighter.operator.Session}, which
 * paces its requests and gives up on a bucket that stays away. It never takes a slot: it leaves orders in bindings for
 * their owners. The commands themselves are in the packages below this one.
 */
package lamplighter.operator;
