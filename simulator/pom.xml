<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>lamplighter</groupId>
    <artifactId>lamplighter-parent</artifactId>
    <version>0.1.0</version>
  </parent>
  <artifactId>lamplighter-simulator</artifactId>
  <description>Drives the protocol on virtual time, with seeded faults.</description>

  <dependencies>
    <dependency>
      <groupId>lamplighter</groupId>
      <artifactId>lamplighter-protocol</artifactId>
      <version>${project.version}</version>
    </dependency>
  </dependencies>
</project>
