/** The one place where requests wait, so that the fleet stays within the bucket's rate and beats get through. */
package lamplighter.protocol.budget;
