/** A client of image registries. It reads the settings of Podman and skopeo, and leaves every byte to curl. */
package lamplighter.runner.registry;
