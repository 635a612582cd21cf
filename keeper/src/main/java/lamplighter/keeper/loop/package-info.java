/** The thread that each volume has to itself, and the system calls and buffers with which it serves a device. */
package lamplighter.keeper.loop;
