<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>lamplighter</groupId>
    <artifactId>lamplighter-parent</artifactId>
    <version>0.7.0</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>
  <artifactId>lamplighter-simulator</artifactId>
  <description>Drives the protocol on virtual time, with seeded faults.</description>

  <properties>
    <!-- JVMs that run test classes at once. -->
    <forkCount>0.25C</forkCount>
  </properties>

  <dependencies>
    <dependency>
      <groupId>lamplighter</groupId>
      <artifactId>lamplighter-apps</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>lamplighter</groupId>
      <artifactId>lamplighter-operator</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>lamplighter</groupId>
      <artifactId>lamplighter-protocol</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>lamplighter</groupId>
      <artifactId>lamplighter-volume</artifactId>
      <version>${project.version}</version>
    </dependency>
    <!-- Only for reading scenario files. -->
    <dependency>
      <groupId>lamplighter</groupId>
      <artifactId>lamplighter-drill</artifactId>
      <version>${project.version}</version>
      <exclusions>
        <exclusion>
          <groupId>io.netty</groupId>
          <artifactId>*</artifactId>
        </exclusion>
      </exclusions>
    </dependency>
    <dependency>
      <groupId>info.picocli</groupId>
      <artifactId>picocli</artifactId>
    </dependency>
  </dependencies>

  <!-- bin/simulate runs target/lib/*. -->
  <build>
    <plugins>
      <plugin>
        <artifactId>maven-dependency-plugin</artifactId>
        <executions>
          <execution>
            <phase>prepare-package</phase>
            <goals>
              <goal>copy-dependencies</goal>
            </goals>
            <configuration>
              <includeScope>runtime</includeScope>
              <outputDirectory>${project.build.directory}/lib</outputDirectory>
              <overWriteReleases>true</overWriteReleases>
              <silent>true</silent>
            </configuration>
          </execution>
        </executions>
      </plugin>
      <plugin>
        <artifactId>maven-jar-plugin</artifactId>
        <configuration>
          <outputDirectory>${project.build.directory}/lib</outputDirectory>
        </configuration>
      </plugin>
    </plugins>
  </build>
</project>
