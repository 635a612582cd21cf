/** The keeper's way to the bucket. It shares no thread or connection with the agent, so no volume can delay a beat. */
package lamplighter.keeper.bucket;
