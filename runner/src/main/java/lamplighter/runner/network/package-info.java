/** What containers can reach: a link for each run, a router for each box, and one link from that to the machine. */
package lamplighter.runner.network;
