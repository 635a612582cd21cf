/** Reads an app's output from the boxes that it has run on, as one sequence of lines. */
package lamplighter.edge.logs;
