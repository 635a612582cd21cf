/** A cloud's notice that it will take the machine away. Nothing here runs unless the box is told which cloud it is on. */
package lamplighter.box.cloud;
