/** How a box or an edge replaces itself with the installed release. {@link lamplighter.node.upgrade.Succession} has the steps. */
package lamplighter.node.upgrade;
