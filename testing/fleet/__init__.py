"""The container fleet's images, and the summary of its drills."""
