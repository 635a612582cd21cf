/**
 * One incarnation's beats: claiming the name, writing them, the lease that they allow, and sealing oneself.
 */
package lamplighter.protocol.membership;
