/** Commands about one running app: restarting it where it is, and moving its slot to another box. */
package lamplighter.operator.apps;
