<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
         xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>

  <parent>
    <groupId>dev.muro</groupId>
    <artifactId>muro-parent</artifactId>
    <version>0.7.0-dev</version>
  </parent>
  <artifactId>muro-cli</artifactId>

  <dependencies>
    <dependency>
      <groupId>dev.muro</groupId>
      <artifactId>muro-bench</artifactId>
    </dependency>
    <dependency>
      <groupId>dev.muro</groupId>
      <artifactId>muro-check</artifactId>
    </dependency>
    <dependency>
      <groupId>dev.muro</groupId>
      <artifactId>muro-server</artifactId>
    </dependency>
    <dependency>
      <groupId>dev.muro</groupId>
      <artifactId>muro-wan</artifactId>
    </dependency>
    <dependency>
      <groupId>info.picocli</groupId>
      <artifactId>picocli</artifactId>
    </dependency>
    <dependency>
      <groupId>org.slf4j</groupId>
      <artifactId>slf4j-simple</artifactId>
      <scope>runtime</scope>
    </dependency>
    <dependency>
      <groupId>org.postgresql</groupId>
      <artifactId>postgresql</artifactId>
    </dependency>
    <dependency>
      <groupId>com.tngtech.archunit</groupId>
      <artifactId>archunit</artifactId>
      <version>1.5.1</version>
      <scope>test</scope>
    </dependency>
  </dependencies>

  <build>
    <finalName>muro-cli</finalName>
    <resources>
      <resource>
        <!-- Inserts the version into version.txt. -->
        <directory>src/main/resources</directory>
        <filtering>true</filtering>
      </resource>
    </resources>
    <plugins>
      <plugin>
        <!-- bin/muro runs target/muro-cli.jar with target/lib. -->
        <artifactId>maven-dependency-plugin</artifactId>
        <version>3.9.0</version>
        <executions>
          <execution>
            <phase>package</phase>
            <goals>
              <goal>copy-dependencies</goal>
            </goals>
            <configuration>
              <includeScope>runtime</includeScope>
              <outputDirectory>${project.build.directory}/lib</outputDirectory>
            </configuration>
          </execution>
        </executions>
      </plugin>
    </plugins>
  </build>
</project>
