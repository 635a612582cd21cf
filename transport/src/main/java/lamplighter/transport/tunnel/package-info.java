/**
 * Boxes that only dial out. Each keeps a control connection to every edge, over which the edge asks it to call back.
 *
 * <pre>
 * control:    box --connects, Tickets.CONTROL--&gt; edge,  mutual TLS,  then pings one way, and pongs and tickets the other
 * call-back:  box --connects, the ticket-------&gt; edge,  and from there as if the edge had dialled
 * </pre>
 *
 * Only the direction of TCP is reversed. The edge is still the TLS client and pins the box's key, so a ticket proves nothing, and
 * links and requests cannot tell who connected (journal/dial-out.md).
 */
package lamplighter.transport.tunnel;
