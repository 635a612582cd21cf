/**
 * An edge's decisions. {@link lamplighter.protocol.routing.ControlPlane} follows the roster, the catalog and the
 * boxes' word, and from those {@link lamplighter.protocol.routing.Router} says where a hostname's requests go now.
 * {@link lamplighter.protocol.routing.RoutedRequest} takes one request from
 * there to its end: forwarded, held, sent again or refused. The rest keeps a link to each box, notices silence, and
 * reports the boxes that requests cannot reach.
 */
package lamplighter.protocol.routing;
